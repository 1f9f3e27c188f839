# R2. Two old disks of five lost acknowledged writes beside a silent node

**Found by** a failing run, after which it had become a documented limit.

**How it showed.** The leader, A and B committed while the other two were down. A and B rebooted with older disks while the leader was cut off. Each was cleared by the other and the two that lagged, and the shard went on without those writes.

**Cause.** The rule of recovery assumed that only the asker had forgotten anything, so it counted the answer of a replica that was in doubt itself.

**Fix.** From feature level 5 an answer says whether its replica is unproven, and whether it has known a leader since its reboot. While a voter of five is silent, the asker needs three proven answers.

**What is left.** If all four have rebooted, their answers still suffice. That is what they see after a power cut which one machine does not survive, and five replicas are promised to come back from that by themselves. Dropping the exception is one condition in `fearsSecondOldDisk`, and would make every such power cut need a vouch. Two old disks of three are a lost majority, and look like any power cut.

**Test.** `TestTwoOldDisksOfFiveWaitForAVoterThatIsSilent` and `TestKnownBugTwoOldDisksOfFivePassForAPowerCut` in `internal/faultsim`.

**Cost.** Two or three of five machines that reboot together while another is dead now need a vouch, which the status asks for. The simulator had required that they do without, and zoned seed 34, one of 80, failed on that. Its operator now vouches in that one case: a destroyed voter, at least two voters of its group waiting, and one that did not reboot with them. That loosens the simulator's check. Its reviewer asked for the last condition.
