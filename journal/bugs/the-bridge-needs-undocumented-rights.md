# The bridge does not start on the documented account

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** It exited with `DROP command denied`, on a first move and on an upgrade.

**Cause.** Its new tables were made with `DROP` and `ALTER`, and the tests connected as root.

**Fix.** The upgrade only adds tables.

**Test.** Every test of the bridges connects with just the documented rights.
