# The bridge makes UNIT3D's own writes fail with deadlocks

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** In plain use 4% of the site's updates of active torrents got error 1213.

**Cause.** The joins and foreign keys took shared locks on `torrents`, and the counts then wanted exclusive ones. InnoDB rolled back the smaller transaction, which was the site's.

**Fix.** The exclusive locks are taken first, so the site's write waits. The same run then had 0 failures of 874. A transaction of the site that locks several rows in another order can still meet one. That breaks no promise: it can with any other writer of several rows, the old tracker included, and InnoDB rolls one back whole.

**Test.** `TestAWriteOfTheSiteInTheMiddleOfAPageIsNoDeadlock`.
