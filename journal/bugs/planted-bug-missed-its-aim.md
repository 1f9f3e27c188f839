# The planted "acknowledgement before the sync" had become a vote before the sync

**Found by** CI, when a change of timing meant that none of 300 seeds caught it.

**Cause.** Acknowledgements had moved to a function of their own. The line that the plant edits was left with the votes, which the simulator catches only by luck.

**Fix.** The plant edits the acknowledgement again, and seed 11 catches it. Its limit of 300 seeds is unchanged.

**Test.** `TestPlantedBugsAreCaught`. `TestAVoteLeavesOnlyAfterItsSync` forces the order for votes, and fails under the old plant.
