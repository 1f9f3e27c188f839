# A node that was left from an earlier restore took the next one over

**Found by** the tester of the storage changes, in the first fix for F68.

**How it showed.** One backup was restored twice, and one node kept its data. The others took its history, and the feed did not say `restored`. Also, below level 3 the nodes of one restore had different epochs.

**Cause.** Only the first founder drew a number, and the others took it from any peer. The greeting carried it only at level 3.

**Fix.** Every founder draws one, and two stores that know different numbers for any founder do not link. A restore writes its store at level 3, whatever the backup's rules are, and founders that the last release restored are refused.

**Cost.** A data directory that this release has restored cannot be run by an earlier one. To go back, restore with that release.

**Test.** `TestANodeThatIsLeftFromAnEarlierRestoreIsRefused` and `TestEachRestoreHasItsOwnEpochOnEveryNode` in `internal/cluster`.
