# J34. Growth from one node could not be undone

**Found by** the tester of faults from public reports, on real processes.

**How it showed.** A second node got a vote at once, so the loss of either machine stopped both. `drain` and `remove` refused it, even if it had never run.

**Cause.** The roster compared with the replicas that the cluster wants, and not with those that it has had. A leader made every planned node a voter.

**Fix.** A second node follows without a vote until there is a third, and two nodes are not called fully replicated. While no group has three voters, any node but the first can be retired. A cluster of 0.7.0 with two voters keeps them until the second is drained, which it must be while it runs.

**Test.** `TestASecondNodeGetsNoVoteAndCanBeRetired` and `TestALoneVoterThatRebootsWithoutItsSecondNodeAsksForAVouch` in `internal/cluster`.

**Cost.** At two nodes an announce is acknowledged from one disk, as at one. A reboot of the first still needs the second or a vouch, since its disk may be from before a third had joined. Retiring needs feature level 7.
