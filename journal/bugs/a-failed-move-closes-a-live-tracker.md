# A bridge that fails at its first start leaves a live tracker serving nobody

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** With a table missing it exited, and every announce got 503 from then on.

**Cause.** It set `loading` before it had read the site.

**Fix.** It reads the site once before it changes anything, which adds that reading to the move's time. After a later failure it ends the move if the cluster was in use, and otherwise says that the cluster stays closed.

**Test.** `TestAMoveThatFailsLeavesAClusterInUseServing`.
