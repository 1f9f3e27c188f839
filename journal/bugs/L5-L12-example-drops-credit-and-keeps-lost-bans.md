# The example drops the credit of an absent row, and keeps what a restore lost

**Found by** the second tester of clients and connectors.

**How it showed.** A reload of its table `users` lost 1,000 MiB of credit (L5). After a restore, a member without totals in the backup kept a lost ban and correction (L12).

**Cause.** It stored the new highest totals whether or not a row took them. A restored feed names only the members that have totals.

**Fix.** What is due waits in a table until its row is there. Members that the feed has not named between a restore and its end are reset, as by the bridges. The manual's steps say both.

**Cost.** Two more tables.

**Tests.** `TestTheExampleSitePaysARowThatWasAwayAndForgetsWhatARestoreLost`.
