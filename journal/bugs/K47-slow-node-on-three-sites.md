# On three sites a slow node was not found sick

**Found by** the black-box tests on separate machines, and traced by the tester of overload.

**How it showed.** With sites 30, 50 and 80 ms apart, a node with 200 ms more kept its shards.

**Cause.** A link had to be eight times the median one, which beside 30 ms is 265 ms.

**Fix.** Sites are taken to be 10 to 100 ms apart, so a link that is 100 ms longer than the median stands out too. That holds only while the median is at most 125 ms, since queues under a shared overload differ by more.

**Short stalls.** Those shorter than a link's round trip plus 40 ms were still not seen, since a burst costs TCP one more round trip on a well link too. Lowering that limit would blame such links.
But a node sends a probe every 50 ms and stamps it with its own clock, so a gap between two stamps is a stall that no link has a part in. A second now counts the larger of the two kinds of stall.
No message changed. With stalls of up to 120 ms, each node of two layouts of sites was relieved within 10 s in four seeds, and nobody was found sick when all three stalled alike. This was simulated only.

**Cost.** A site that is 100 ms farther from both others than they are from each other leads nothing.

**Test.** `TestASickNodeIsFoundOnThreeSites`, with its case `starved`, in `internal/faultsim`.
