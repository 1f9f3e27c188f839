# N115: a lock or a kill at the move's end loads the site again

**Found by.** The tester of clients and connectors.

**How it showed.** The move's last statement timed out after the cluster had opened. The second load granted a spent token again, and listed a leecher that had left.

**Cause.** The bridge opened the cluster before it noted that the move was done.

**Fix.** It notes the move first. If it stops between the two steps, the next pass opens the cluster, as after a restore.

**Test.** `TestTheClusterOpensOnlyOnceTheMoveIsNoted`.

**Cost.** None is known.
