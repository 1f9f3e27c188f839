# A test of damaged history failed when a compaction took its table

**Found by** CI, once.

**How it showed.** `TestTwoPartialHistoriesAreJoined` could not open the table that it meant to spoil.

**Cause.** It noted the table's path, and wrote more history for some seconds. Pebble may merge tables at any time. The known bug beside it had the same race.

**Fix.** Both write all their history first, compact it into one table, and spoil the part that holds the old history. Their assertions are unchanged.
