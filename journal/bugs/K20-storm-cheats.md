# Accounts with no data were paid eight copies for one in a storm (K20)

**Found by** simulation. The tester of verdicts and credit repeated it on a real cluster.

**How it showed.** Accounts with no data that reported one copy down were paid up to eight up, out of honest members' pay.

**Cause.** Audits of one member reached too few of a storm, so members that had sent no piece had to be paid.

**Fix.** At level 3, [tours](../storm-tours.md) ask every member with a surplus for a piece, and the surplus is held until one comes. Such accounts get what they were charged, and nothing on freeleech. The tester's script passes, with the honest crowd at 100%.

**Cost.** Members that leave within minutes have their surplus held until they serve a witness, which takes `storm-harsh` from 97.4 to 96.4%. If no witness works during a storm with a gap, about half of its bytes wait for later audits.
The planner makes one more query of each torrent shard sixteen times an interval, and level 3's snapshots and inputs gain a few fields.

**Still open.** A storm whose gap is within the slack pays everyone. An account that has once sent a good piece is judged like any other member: `TestKnownBugOneEarlierPieceLetsADatalessAccountGainInAStorm`. K21 and K22 are in [the limits of estimation](../limits-of-estimation.md).

**Tests.** `TestAStormHoldsASurplusUntilAGoodPieceComes` in `internal/core/score/v2` and `TestAStormOfNewcomersPaysDatalessAccountsNoMoreThanTheyAreCharged` in `internal/offline/evaluate` fail without the fix. `tour_test.go` in `internal/core/torrent` and in `internal/witness` test the tours.

**At the switch.** The rule leaves out [a storm that began at level 2](switch-holds-a-storms-upload.md).

**Members that no witness reaches.** A tester's honest members that took no call and made none were paid 71%, against 90% by the release, with no faker present. Such a member and an account with no data can send the same announces and the same silence,
so no rule pays one surplus and holds the other. We hold both, since a piece can still release the one. `TestKnownBugAStormHoldsTheSurplusOfMembersThatNoWitnessReaches` shows it.

**Can the honest figures be won back?** These are 6,000 members, two days and seeds 82000 to 82005. The hold on surpluses is the whole of the loss in `storm-harsh`, and nothing else fell.

| | honest in `storm-harsh` | eight for one, in `storm-dataless` |
| --- | --- | --- |
| The release | 97.8% | 98% |
| Level 3 without the hold | 97.9% | 98% |
| Unproved surpluses share the slack | 97.9% | 45%, or 3.6 copies for one charged |
| **The hold** | 96.7% | 12.5%, or what was charged |

Giving the slack only to those who left before a tour came, as [other swarms do](../who-gets-the-slack.md), was weighed. An account with no data can leave as quickly as a fast member, and would then get the third row.

**Asking for a piece of this very torrent was tried, and dropped.** An earlier piece then released no surplus, and the ten accounts of the known test were paid their ten copies and no more.
But a later piece elsewhere released none either, so an honest crowd that no tour had reached kept half of its bytes held for good. In `surge-dataless`, with 1,500 members and seeds 212000 and 212001, honest credit fell from 99.99 to 99.86%.
And the cheat need lose nothing. It is charged for a copy anyway, so it can download one and pass the tour. It then sends what an honest member with twice the upload sends.

**At level 4** the test that was expected to fail here is an ordinary one: see [rivals](../rivals.md).
