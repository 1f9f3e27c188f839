# N400. One clock that went wrong in small steps moved logged time

**Found by** the tester who checked clients' records against the promises.

**How it showed.** A's clock gained 60 s in steps of 1 s while A was cut off. Once A and B served alone, logged time was 60 s ahead, and a download under a live freeleech token was charged. When A's clock lost as much beside a dead node, logged time stopped.

**Cause.** The [holdover](N102-slow-clock-stops-logged-time.md) was set to any clock within 2 s of it, so each step carried it along. The other node then took the later holdover. A restart moved the kept holdover in the same way.

**Fix.** The holdover moves only when it lies outside all the clocks of a majority that agrees, and only as far as the nearest. After a restart a clock may bear the kept holdover out, but does not replace it. Merely ignoring a lone clock was rejected: the median of two clocks is the earlier, so a slow one would still pull the holdover 2 s away, to where the right clock can seem wrong.

A machine whose monotonic clock runs fast too is [N660](N660-a-fast-machine-moves-the-time.md).

**Tests.** `TestAClockThatDriftsAheadWhileCutOffHasNoSayInTheTime`, `TestOneDriftingClockOfTwoLeavesTheLoggedTimeRight` and `TestAClockThatDriftsBetweenRestartsHasNoSayInTheTime` in `internal/faultsim`.

**Cost.** While no majority of clocks agrees, nothing corrects the drift of the monotonic clock.
