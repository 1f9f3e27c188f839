# The status said that a node from another backup was down

**Found by** the fifth tester of the operator's tools. 79328b7 has it too.

**How it showed.** One node was restored from Monday's backup and the others from Tuesday's. They refused each other, as they should. The status told the operator to start that node and to keep its disk, and only the log had the cause.

**Cause.** A greeting that failed on the stores' origins was not noted as a refusal.

**Fix.** It is, and the status names it. Either side may be the odd one, so the advice leaves that to the operator.

The tester of the change found two faults in it. A node that was restored anew beside a serving cluster was told to repeat that, although only an empty directory can join then.
And for 3 s after a refused node had been mended, it was called a duplicate of itself. The advice now names both ways, and a link ends such a refusal.

**Tests.** `TestANodeThatIsLeftFromAnEarlierRestoreIsRefused` in `internal/cluster`, and the table of repairs in `internal/api/cluster_status_test.go`.
