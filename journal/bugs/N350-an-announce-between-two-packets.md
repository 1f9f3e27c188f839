# N350: a test failed when Transmission announced between two packets

**Found by.** CI, once, on a busy machine.

**How it showed.** `TestEachClientPassesClosedAuditsConnectableOrNot` said that Transmission "could not win a bet" on a request of 2,048 bytes, of which it had claimed 1,382.

**Wrong guess.** The message reads as if an honest client had moved towards a conviction. But the bets are the tracker's, and only a won bet counts against a member. `Received` was zero because closed audits never set it.

**Cause.** The test was wrong. The answer takes two uTP packets, which the witness lets through 200 ms apart, and the client's own timer made it announce between them. Its next announce added the other 679 bytes, so it counted the request and 13 bytes of framing exactly. The trial passed, as it should. Such cuts [were known](../concealed-trials.md#an-announce-within-the-lockstep), and the test allowed for them in longer requests. One assertion was older, and still required all of 2,048 bytes in the first announce.

The tracker cannot rule a cut out, since a client may announce at any time. To take both packets at once would show the length in the client's packet counters, and would only shorten the gap.

**Fix.** A request that fits in one packet must still be whole in the first announce. One of 2,048 bytes must have its first packet there, and must add up to the byte with the following announces. That sum is now required of a Transmission that calls the witness too.

**Test.** `TestAnAnnounceAfterAnyPacketOfARequestShowsNoExcess` cuts every length after every packet, and requires a pass with no late excess. It passes before this change too, since the product is unchanged. 298 trials of real daemons had no cut, and witnesses that were paused for most of the time cut only longer requests. A witness that was patched to ask late and to hold the second packet gave CI's figures five times in 80 trials. The old assertion refused all five, and the new ones accept them.

**Cost.** None.
