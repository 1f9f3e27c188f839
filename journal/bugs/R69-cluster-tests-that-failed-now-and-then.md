# R69. Five tests of whole clusters failed now and then

**Found by** CI, under the race detector. They were then [given easier conditions](../race-detector-in-ci.md).

**How it showed.** They were run again under the race detector on four busy cores, 16 at once on one disk, and also with 30, 200 and 500 ms added to every sync.

| what failed | cause | fix | test |
| --- | --- | --- | --- |
| `TestALargeCommandDoesNotStopOtherShards` saw waits of 1.0 to 1.2 s. | At a command's first fragment, `slices.Grow` wrote all 15 MiB on each node without yielding. Even a goroutine that only slept was held up then. | The buffer is made with `make`. In eight alternating runs the longest wait fell from 0.21 to 1.20 s to 0.07 to 0.09 s. | That test. |
| `TestHistoryFailsWhenItsHolderSendsNothing` never saw a whole cluster with syncs of 500 ms, and its groups reached term 18. `TestTheLevelRisesOnlyWhenEveryNodeInTheRosterHasIt` reached term 16. | Elections allowed for a slow link, but not for a slow disk. Candidates stood 200 ms apart, and again before their votes were synced. | On a slow disk both waits grow with its write time. In the simulator a restart with syncs of 500 ms took 5 to 7 s in place of 13 to 18 s. | `TestElectionsAllowForSlowDisks` |
| The test of the level and four others ran out of time. With syncs of 200 ms, `TestKillingEachNodeLosesNothing` had not ended after 5 minutes. | The harness asks for up to 700 commands in a row within 60 s, which depends on the machine. | **Open.** A limit of 30 s on each command was tried in its place, and its reviewer found that less strict. Both limits now hold, so these tests still fail on a machine that is slow enough. | |
| In CI a store did not close in 10 s. That did not recur here. | A stop waits for a snapshot under way, which takes about ten syncs. After 10 s a slow disk was taken for a dead one, and the node exited with an error. | A stop gives up only after 10 s without a finished sync. | `TestANodeWithASlowDiskStopsWithoutAnError` |

By reading, the test of history also asked each holder in turn whether it led, and so spared two if the lead moved meanwhile. It now chooses once.

`TestAWriteWhoseNodeDiesIsMadeAndLoggedOrNeither` had also failed once. It passed nine runs under the race detector and 25 with its calls delayed at random, so its cause is not known.

**A wrong guess.** Only making a candidate wait for its own votes left a restart with syncs of 800 ms at 21 s. The votes were also split, since a trial vote takes a sync and the next candidate stood after 200 ms.

**Cost.** A voter with a slow disk stands two of its writes later for each better voter.
