# N76: during a rotation, a node refused the token in its own file

**Found by** the tester of changes to a running cluster.

**How it showed.** A node with a new disk and the new token gave it 401. So did one that restarted with the old token after two others had changed.

**Cause.** The rule for files that are changed by hand was applied to a rotation's tokens too.

**Fix.** A rotation's live tokens need no admission. From level 5 its new token is also admitted for good from a new disk, so every machine may be replaced during one.

**Test.** `TestARotationEndsOnlyOnceEveryNodeHasTheNewToken`.

**Cost.** One command of level 5.
