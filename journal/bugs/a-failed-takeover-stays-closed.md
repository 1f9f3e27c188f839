# A takeover that failed at its first step left a live tracker serving nobody

**Found by** the second tester of the clients and connectors.

**How it showed.** With a database account that lacked one right, the bridge exited and every announce got 503.

**Cause.** The fix that keeps a new cluster closed took an empty table of totals for a new cluster. The step that failed is the one that fills it.

**Fix.** Until that step is done no bridge has added a member, so the bridge asks the tracker whether it has any.

**Test.** `TestATakeoverThatFailsAtItsFirstStepLeavesTheClusterServing`.
