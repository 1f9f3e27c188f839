# On three sites a slow node was not found sick

**Found by** the black-box tests on separate machines, and traced by the tester of overload.

**How it showed.** With sites 30, 50 and 80 ms apart, a node with 200 ms more kept its shards.

**Cause.** A link had to be eight times the median one, which beside 30 ms is 265 ms.

**Fix.** Sites are taken to be 10 to 100 ms apart, so a link that is 100 ms longer than the median stands out too. That holds only while the median is at most 125 ms, since queues under a shared overload differ by more.

**What is left.** Stalls shorter than a link's round trip plus 40 ms are not seen, since a burst costs TCP one more round trip on a well link too. `TestKnownBugShortStallsHideBehindDistance` shows it. Lowering that limit was not tried.

**Cost.** A site that is 100 ms farther from both others than they are from each other leads nothing.

**Test.** `TestASickNodeIsFoundOnThreeSites` in `internal/faultsim`.
