# N514: an announce that equals an earlier run's is priced by the next (fixed)

**Found by** the tester who checked clients' records against the promises.

**How it showed.** One award of 904 was 251 for 236. A client without `tracker id`s had resumed under its peer id, and reported the very counters of its run before. Then its multiplier changed. On real processes with an interval of 4 s that gives 120 MiB for 105, and one MiB more in that announce makes it exact.

**Cause.** The request passes for a copy, which changes nothing. Its bytes count with the next announce, at that one's multipliers. With announces half an hour apart, a test priced the same history rightly.

**Fix.** A true copy gives the tracker the same input, and then the next announce's price is the right one. [Our twin was refused](../reviewed-twins.md#the-latest-twins), since it gave the higher price. From feature level 5 such bytes get the lower of the two, which is too high in neither history. Real processes now give 105 MiB for 105.
Only a request that can go on from its client's present run is noted, and only until that run's next bytes. Our first version went by the counter's last reading, which was still the run before, and changed nothing.

**Tests.** `TestAnAnnounceThatMayBeACopyGetsTheLowerOfTwoPrices` plays both histories, and `TestACopyFromBeforeAPauseLeavesTheNextRunsPriceAlone` the usual late copy.

**Cost.** If a multiplier changes just then, those bytes are priced too low in one of the two histories. So a true copy from an earlier run can take a promotion from one announce's upload, or lend a discount to its download. A peer's record grows by about ten bytes until its next bytes count.
