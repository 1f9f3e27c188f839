# Two tests of unconnectable clients failed now and then

**Found by** the full CI. We ran both four times, and read every recorded window.

**`TestEachUnconnectableClientIsReferredBehindATriplingProxy` had a wrong bound.** By uTP Transmission sends at most 2,764 bytes of a request. A trial backs the whole request by design, and what its own claim leaves goes to the member's next claim in that swarm,
since honest counters can lag. The bound left that out, but it also counted claims that were still pending, which mostly made up for it. In one of our runs Transmission was paid 187,408 bytes, and the old bound with nothing pending would have been 178,182.

The new bound is worked out for each swarm from the scored claims alone. It was lower than the old one for all 16 clients, by up to half. Twelve further runs passed on an overloaded machine.

**`TestEachUnconnectableClientIsConvictedBehindATriplingProxyAtLevel2` is a test of chance.** By uTP libtorrent counts about 2 kB of a request, so it loses the bets on the three largest of the ten sizes. Its e-value is a random walk, which must reach the bar twice.
The four runs took 204, 226, 226 and 394 s, of 480. The slow one began with a run of losses. After about 250 trials three in ten of the later ones were discarded, and each of those counts as lost until its slot is filled.
No time is promised for such a conviction, the rules of level 2 are fixed, and a wider window would show an enemy the length. So the test is unchanged, and CI leaves it out.
