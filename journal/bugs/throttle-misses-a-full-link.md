# The throttle misses a full link

**Found by** the tester of the third throttle, and by its author's runs on a busy machine, before it was released.

**How it showed.** After a link had stalled for 10 s, its queue stood at 4.6 s and nothing was acknowledged for good. On starved nodes a lost leader ended at 0. A port also let go of a queue that it had just drained.

**Cause.** The throttle engaged only for an even slope, and trusted a queue only for 2 s after one. A stall shows none, and a starved node's readings hide it.

**Fix.** A delay of 3 s is tried whatever its shape, and so is a queue in a heavy surge. A queue that has gone stays trusted. [The design](../queue-or-route.md#where-the-shape-was-not-enough) has the figures.

**Cost.** Those cases can be false alarms.

**Tests.** `TestAQueueThatAStallLeftIsDrained`, `TestAHeavySurgeEngagesWithoutASlope`, `TestAQueueThatGrowsUnevenlyOnABusyMachineEngages` and `TestAQueueThatComesBackAfterALullIsThrottledAgain` in `internal/frontend/throttle`.
