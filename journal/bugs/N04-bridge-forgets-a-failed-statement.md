# N4: the bridge forgets a failed statement

**Found by.** The tester of the connectors.

**How it showed.** After the database's disk was full for 20 s, the site lacked the download of 25 of 200 members. After an `OPTIMIZE TABLE`, it had 40 snatches for 20.

**Cause.** A transaction remembered its first error and skipped what followed. Four places cleared that error to go on without one statement, and `findOrphans` also cleared one that an earlier statement had set. The rest of the page and its cursor were then committed.

**Fix.** The error is private to the new package `sqltx`, and nothing clears it. A part that may fail runs as an attempt, with an error of its own and under a savepoint. An attempt does not begin after a failure, and a rollback to its savepoint fails the page if the server has ended the transaction. The three-line guard that the report suggested would have left the next such line possible.

**Cost.** One `SAVEPOINT` for each table that a page writes, and one for its transfers.

**Test.** `TestAPageCountsOnceWhicheverOfItsStatementsFails` answers each statement of a page in turn with an error, on both sites, and compares the tables with the ledger.
