# A backup that failed its check kept the alert silent

**Found by** the third tester of the operator's tools.

**How it showed.** `backup` exited 1 and left no file, and the metric of the last backup moved all the same.

**Cause.** The node set it once it had sent the bytes. Only the command verifies them.

**Fix.** The command asks the node to wait, and confirms once the file is stored. A plain download counts when it is sent.

**Test.** `TestOnlyAStoredBackupMovesTheMetric` in `internal/endtoend`.
