# N830: a shortage of processors that all nodes share singles one out

**Found by.** CI, where `TestALargeCommandDoesNotStopOtherShards` failed once with two elections.

**How it showed.** Two nodes found the third starved, and took its shards. All three ran in one process, and so had the same waits.

**Cause.** A node reports the best of its last three seconds, and each node's seconds begin at another moment. So when a shortage began, one node reported it up to a second before the others, and stood out from them. The same happened at its end, and around a lull. Delay had long been guarded against this, and starvation had not.

**Fix.** A judge finds a peer starved only if the peer's wait is also four times the judge's own worst second. Reporting each node's worst second would have worked too, but changes the heartbeat.

**A second cause.** Four to six busy threads for each core never made the test fail in 32 runs, since the kernel favours short tasks. At a low priority it failed twice in ten, and neither run showed starvation. In one, the machine's disk stalled for one node, which rightly handed its shards over. In the other a write took 1.3 s. The test is about links, so its nodes now have a disk in memory with syncs of 5 ms, and it waits until leaders have stopped moving. Its limits are unchanged, and it still fails if the command is not split.

`.ci/run` ran the short tests of the core and the simulators beside the tests with real timers, though it took care not to with the long ones. It now runs both kinds first.

**Test.** `TestAShortageOfProcessorsThatAllShareIsNoSickness` forces the three orders in simulated time, and each fails without the fix. The starvation itself was not seen again on real processes.

**Cost.** A node is not found starved for three seconds after its judges have waited a quarter as long.
