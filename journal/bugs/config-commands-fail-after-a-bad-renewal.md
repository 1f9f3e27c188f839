# Commands with --config fail after a bad renewal

**Found by.** The tester of the operator's tools, in the second pass over 79328b7.

**How it showed.** The node kept its old certificate, and `backup --config` and `cluster status --config` failed.

**Cause.** They pinned whatever the file held.

**Fix.** They ask the API port by name for the node's own certificate, and pin that. A file with the certificate in use would have needed a place that both the node and the command can reach.

**Test.** `TestCommandsWithAConfigOutlastABadRenewal`.
