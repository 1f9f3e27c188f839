# N26: announce behind a missing seq

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A client lost its `stopped` and `started`, reported 30 MiB and fell silent. It had 100 MiB of 130 after 20 intervals.

**Cause.** Only a further number ends the wait for a missing one, and the sweep does not.

**Fix.** Under the rule `WaitsEnd`, a shard notes each member and torrent whose bytes wait, and the first tick after the wait counts them. The sweep alone was too slow: it visits a swarm every 165 s at best, and every 18 minutes at the usual interval. A hybrid's frozen account is left to the swarm that has taken it over.

**Cost.** A new section in a shard's snapshot. Bytes that began to wait below level 5 have no terms on record, and still need a further request.

**Test.** `TestAnAnnounceBehindAMissingSeqCountsOnceWhenItsWaitEnds`.
