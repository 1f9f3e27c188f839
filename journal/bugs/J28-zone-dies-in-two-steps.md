# J28. A zone that died in two steps was never wholly suspended

**Found by** the tester of replication, on real processes.

**How it showed.** A zone's two machines died 20 s apart. One reboot elsewhere then stopped 9 of 18 groups, and every announce.

**Cause.** The plan moved the first machine's replicas to the second, and left them there. Only a planned voter was suspended.

**Fix.** A dead voter is suspended whatever the plan says. See [one notion of a dead voter](../one-notion-of-death.md).

**Test.** `TestAZoneThatDiesInTwoStepsIsSuspended`, `TestADeadVoterIsSuspendedWhileASpareIsAwaited` and `TestARemovedNodeCountsAsDead` in `internal/faultsim`.

**Cost.** If a second node dies during a rebuild, the first one's return no longer makes a majority without a write-off.
