# Arrears close a session that is still reporting

**Found by** the tester of the last fixes. Release 79328b7 has it too.

**How it showed.** A machine had two sessions in a swarm, and one lost reports in 16 windows. The other reported without a gap, and then lost two reports on a claim.
The window did not wait, and the verdict was `plausible`, or `guilty` for a tripler. The simulator's checker of finality had seen this, and 92837ec wrongly taught it to accept it. That commit is reverted.

**Cause.** A host's arrears closed all of its sessions for good, and nothing is expected of a closed session.

**Fix.** From feature level 3 each session counts the windows that were sealed without its own reports. Arrears close it only once it has 16. New sessions are refused as before.

**The rest of it.** The session that had itself left 16 windows was still closed while its reports were acknowledged, so its later gaps were not seen. Waiting for it for ever would let one session
block a conviction for ever. So a session that arrears have ended is refused its further reports, with status 409. Late reports about the time before are taken, and so is a final one, whose gap is then listed.
A host that opened many sessions beforehand could use each for 16 windows in turn. All are ended once the host has left 64. `../gaps.md` has the options.

**Cost.** Reports of such a session are lost, but its whole take has been excused by then. One machine can mark about 20 of a torrent's windows with one session, and about 68 with many.

**Tests.** `TestArrearsCloseNoOtherSessionOfTheHost` and `TestASessionIsWaitedForUntilItsReportsAreRefused` in `internal/core/torrent`,
and `TestAWitnessThatKeepsOwingReportsIsRefused` in `internal/faultsim`.
