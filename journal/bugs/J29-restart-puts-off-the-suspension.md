# J29. A restart began the dead node's 30 s anew

**Found by** the tester of replication, on real processes.

**How it showed.** C died, A's process restarted 25 s later, and B rebooted 45 s after the death. The groups that A led stayed down.

**Cause.** Each leader wanted 30 s of silence in its own run. The roster's leader had the same fault when it made the mark.

**Fix.** Leaders go by the roster's mark, and nodes tell each other how long a third has been silent. See [one notion of a dead voter](../one-notion-of-death.md).

**Test.** `TestRestartsDoNotPutASuspensionOff` in `internal/faultsim` restarts both survivors in turn. `internal/cluster/deaths` tests when another node is believed.

**Cost.** A few bytes in each node heartbeat while a node is silent.
