# F104: one row or setting of MySQL 8 stops every member's credit

**Found by.** The tester of the leads.

**How it showed.** A zero date in one old `history` row, or `sql_require_primary_key`, made every page fail for good.

**Cause.** A page is one transaction, in the server's SQL mode, and some temporary tables had no key.

**Fix.** Connections set their mode, and every staged table has a key. For any other refused row the write is halved under savepoints until that row is alone. It then waits in `lanternhold_refused`, or stays due, and is retried. The search is bounded at 64 halvings a write, so that a refusal of every row does not hold the site's locks for minutes. The tests also run on MySQL 8.4.

**Test.** `TestTheServersSettingsStopNothing` and `TestARefusedRowHoldsUpNoOtherAndIsWrittenOnceItCanBe`. The second caught our first attempt, which gave a waiting transfer a new id at each retry and wrote it thirty times.
