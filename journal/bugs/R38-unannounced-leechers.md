# R38: unannounced leechers make an honest seeder suspect (fixed in part)

**Found by** the developers of the scorer, in simulation.

**How it showed.** Members with outside peers keep 28% of their bytes, and 1.4% of honest claims in `framed` passed a confidence of 0.999.

**Cause.** An inflater sends the same announces. The checks take each swarm's unseen leechers for a new accident, so they grow ever surer of a member that always has some.

**No fix is possible** for the held bytes and the suspicion.

**Fix of the confidence.** From feature level 5 the stated score allows that one honest claim in 200 is of such a member. It so stays under 0.995 for a member that has sent a good piece, until audits show a steady multiple. Payment does not change.
These are percentages of honest claims past 0.9, 0.99 and 0.999, and of gross claims' bytes past 0.99, whose target is 80. Each is one run of 400 members for two days, on seed 5303001.

| rule | `framed` | `outside-peers` | `ring` | `ring-informed` |
| --- | --- | --- | --- | --- |
| Before | 2.01, 1.07, 0.83 | 1.24, 0.74, 0.62 | 86 | 91 |
| At most 0.9 with a good piece | 0.03, 0.01, 0.01 | 0.08, 0.05, 0.02 | 66 | 8 |
| At most 0.9 for all | 0, 0, 0 | 0, 0, 0 | 66 | 0.3 |
| **One in 200**, with the [higher bar](../patient-bar.md) | 1.12, 0.94, 0.01 | 1.25, 0.89, 0.01 | 86 | 87 |

**Test.** `TestUnseenLeechersGiveAMemberThatSentAPieceNoNearCertainScore`.

**Cost.** An inflater that is true to witnesses no longer passes 0.995 either.

**Open.** The bound holds over a community in which such members are few, and not for each of them. It does not cover a member that has sent no piece. Only the limit of 0.9 for all is right for each, and with it an absurd claim scores 1 and the target for gross claims is missed.
`TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` and `TestKnownBugUnseenLeechersBreakTheConfidence` play both histories without audits.

The bound of 0.995 could also cover members that have sent no piece. The scorer's tests of the confidence pass with that, and both known bugs still show, so it was not measured further or taken. For a confidence that is right for each member, we know no remedy but the limit of 0.9.
