# J53. The bridge deadlocks NexusPHP's bonus job

**Found by** the tester of clients and connectors.

**How it showed.** At 500 announces a second, 6 to 17 of 600 batches ended in a deadlock, and each lost 500 members' points.

**Cause.** A page locked rows in the order of announces. It also did so in several rounds: retried rows, peers, counts and ghosts, or payments and transfers. Sorting each statement would have left those rounds out of order.

**Fix.** A page first gathers all that it may write. It then locks each of the site's tables once, in the order of the primary key that the database reports. That holds for all three sites. Payments that are zero lock nothing.

**Cost.** Each table's rows are looked up twice. A job that locks by another index, or inserts into a gap, can still meet a deadlock, as with any writer of several rows.

**Tests.** `TestAJobThatWritesRowsInTheOrderOfTheirKeyMeetsNoDeadlock` holds the first row of each of eleven tables, and requires that the waiting bridge holds no later one.
