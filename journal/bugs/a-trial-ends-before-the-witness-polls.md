# A trial that ends before the witness polls counts against its machine

**Found by** the developer of the witnesses, by reading.

**How it showed.** A member's upload rose just after a trial opened, as with a second URL or a second peer. The trial went missing as unreported. That marked the swarm's verdicts, lost a bet,
and counted toward the machine's silence and arrears, so a member could get a sound machine refused.

**Cause.** A trial was listed only until it ended, but its report was owed from its opening. A witness polls up to every 15 s, and never heard of it.

**Fix.** From feature level 3 an ended trial is listed until its report comes, with no length and nothing to dial. A witness that had not begun it reports that it sent no request, and the trial is discarded.
That cannot discard a request that was sent: a process that has begun a task never begins it again, and a later holder of the lease is not given it.

**Cost.** A witness of release 79328b7 that has begun the trial does not learn that it has ended, and may still send its one request. That cannot win the bet more often, since the claim was fixed before it.

**Tests.** `TestATrialThatEndsBeforeTheWitnessPollsIsNotHeldAgainstIt` in `internal/core/torrent`, and `TestATrialThatHadEndedWhenItWasFetchedIsReported` and `TestATrialThatHasEndedSendsNoRequest` in `internal/witness`.
