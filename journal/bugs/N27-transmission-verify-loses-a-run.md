# N27: Transmission verify loses a run

**Found by.** The tester of real clients.

**How it showed.** Transmission was removed, added again and verified, and had 4.2 MB of 8.4 counted.

**Cause.** The verify's `stopped` bears the next peer id, and only runs whose id was a patience old are then added.

**Fix.** A `started` from zero whose reply was read follows each `stopped` that had come to its URL under another peer id, since a tier waits for one reply at a time. So its run counts on top of those.

**Test.** `TestATransmissionThatIsAddedAgainAndVerifiedKeepsBothRuns`.

**Cost.** None was measured.
