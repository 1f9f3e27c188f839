# A second up deletes a running cluster's description

**Found by.** The tester of the operator's tools, in the second pass over 79328b7.

**How it showed.** With one node paused, a second `up` failed and left no `cluster.json`.

**Cause.** The file is removed first, and was written only on success.

**Fix.** A start that fails puts it back if any node's port is still taken.

**Test.** `TestAStartThatFailsLeavesARunningClusterItsDescription`.
