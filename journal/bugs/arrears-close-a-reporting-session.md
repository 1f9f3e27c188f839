# Arrears close a session that is still reporting

**Found by** the tester of the last fixes. Release 79328b7 has it too.

**How it showed.** A machine had two sessions in a swarm, and one lost reports in 16 windows. The other reported without a gap, and then lost two reports on a claim.
The window did not wait, and the verdict was `plausible`, or `guilty` for a tripler. The simulator's checker of finality had seen this, and 92837ec wrongly taught it to accept it. That commit is reverted.

**Cause.** A host's arrears closed all of its sessions for good, and nothing is expected of a closed session.

**Fix.** From feature level 3 each session counts the windows that were sealed without its own reports. Arrears close it only once it has 16. New sessions are refused as before.

**Still open.** The session that has itself left 16 windows is closed although it reports on, so its later gaps are not seen. That breaks promise 2 as written.
Never closing it, or expecting reports up to its last, would let one session that always leaves a gap block a conviction until staff revoke its machine,
which `TestSilenceShieldsNobodyForLong` forbids. Neither was built. Refusing its reports might keep both rules, and is untried.

**Cost.** A hostile machine that opened several sessions before it fell into arrears can block convictions in that swarm for 16 windows with each in turn, until it is revoked.
A session with overdue windows stores one more number.

**Tests.** `TestArrearsCloseNoOtherSessionOfTheHost` and `TestKnownBugASessionThatOwedSixteenWindowsIsNotWaitedFor` in `internal/core/torrent`,
and `TestAWitnessThatKeepsOwingReportsIsRefused` in `internal/faultsim`.
