# R43: a lying witness machine mints what it was assigned to take (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** Its accomplice is paid the takes. Revoking it pays nobody in a swarm with over 16 unpaid uploaders, and leaves its passed storage audits standing.

**Cause.** Only the machine's word says what it took.

**The revocation** has the safe answer of its twin, and [lifting the limit](F42-revoked-machine.md) paid a faker. Every charge for a hidden download is now staff's decision.

**An attempt at the minting failed.** We paid takes only to members that have sent good pieces to two machines. On four paired seeds `vouched` went from 2.4 to 1.4% of fake bytes (-0.9 ± 0.7), and `hard` did not change.
But an honest seeder that had served one machine got 0% of those bytes in the scorer's tests, as every member of a site with one machine would. An accomplice that holds one torrent meets the rule with one piece.

**An attempt at the storage audits failed.** Verified time never falls, so we made a revoked machine's passes an advance that later passes pay off. An accomplice without data has no later pass, so that fell on the honest.
These are the verified shares of 200 members' 40 days, in a model of the tally alone, with the revocation on day 20.

| machines | honest | accomplice |
| --- | --- | --- |
| 3 | 100 to 88.9% | 53.2 to 50.0% |
| 12 | 100 to 99.4% | 23.2 to 22.6% |

**Test.** `TestKnownBugALyingMachineMintsItsTakes` and `TestKnownBugARevokedWatchInACrowdPaysNobody`.

**Cost.** None, since nothing changed.
