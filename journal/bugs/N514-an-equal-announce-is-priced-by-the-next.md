# N514: an announce that equals an earlier run's is priced by the next (open)

**Found by** the tester who checked clients' records against the promises.

**How it showed.** One award of 904 was 251 for 236. A client without `tracker id`s had resumed under its peer id, and reported the very counters of its run before. Then its multiplier changed. On real processes with an interval of 4 s that gives 120 MiB for 105, and one MiB more in that announce makes it exact.

**Cause.** The request passes for a copy, which changes nothing. Its bytes count with the next announce, at that one's multipliers. With announces half an hour apart, a test priced the same history rightly.

**Why it stays.** A true copy gives the tracker the same input, and then today's price is the right one. Each byte counts once in both histories, at the price that it would have had if the request were lost. Taking the lower of the two prices would let a copy take an honest member's credit.
That was not tried, and [the twin was refused](../reviewed-twins.md#the-latest-twins), since it gets the higher price.

**Test.** `TestKnownBugAnAnnounceThatEqualsAnEarlierRunsIsPricedByTheNext` plays both histories.
