# N27: Transmission verify loses a run

**Found by.** The tester of real clients.

**How it showed.** Transmission was removed, added again and verified, and had 4.2 MB of 8.4 counted.

**Cause.** The verify's `stopped` bears the next peer id, and only runs whose id was a patience old are then added.

**Fix.** None. It is open.

**Test.** `TestKnownBugATransmissionThatIsAddedAgainAndVerifiedLosesARun`.
