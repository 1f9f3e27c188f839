# R2. Two old disks of five lost acknowledged writes beside a silent node

**Found by** a failing run, after which it had become a documented limit.

**How it showed.** The leader, A and B committed while the other two were down. A and B rebooted with older disks while the leader was cut off. Each was cleared by the other and the two that lagged, and the shard went on without those writes.

**Cause.** The rule of recovery assumed that only the asker had forgotten anything, so it counted the answer of a replica that was in doubt itself.

**Fix.** From feature level 5 an answer says whether its replica is unproven. While a voter of five is silent, the asker needs three proven answers.

**A first fix that was too narrow.** It made an exception if all four had rebooted, so that five replicas would still come back by themselves from a power cut that one machine did not survive. Two old disks look exactly like that, so the loss remained for them. Nor did the exception hold its own promise. In seeds 1000210, 1000378 and 2000293 of the combined faults, three of about 800, a voter that did not know of a leader counted as a survivor or the reverse, and a shard waited for a vouch that the simulator's operator would not give.

We also considered keeping the exception only if the four logs end within seconds of each other. Copies that are made while the cluster is stopped pass that test, and are the likeliest kind.

**What has no fix.** Two old disks of three, or three of five, are a lost majority. No disk has the writes any more, and the nodes see what they would after any power cut, as `TestTwoOldDisksPassForAPowerCut` plays.

**Test.** `TestTwoOldDisksOfFiveWaitForAVoterThatIsSilent` and `TestAPowerCutBesideOneDeadMachineOfFiveWaitsForVouchesOrAReplacement` in `internal/faultsim`.

**Cost.** Availability. If two or more of five machines reboot together while another is dead, as in a power cut, their shards wait. That ends when the dead one returns, when an empty machine takes its place, or with vouches, which the status asks for. The last release served again after 4 s. The simulator's operator now vouches in that case: a voter is destroyed, and at least two others of its group wait.
