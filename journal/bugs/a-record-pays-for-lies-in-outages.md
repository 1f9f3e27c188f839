# A good record paid for lies in every outage

**Found by** the developer who measured level 3 against level 2. It came from the fix for [claims across unrecorded time](claim-across-unrecorded-time.md).

**How it showed.** `outage-cheats` kept 15% of their fake bytes, against 5.6% at level 2.

**Cause.** The allowance pays a claim that nobody received if its member's record is good, and at level 2 that claim then lowered the record. Level 3 takes no evidence from a period with an outage, so the record stayed good and paid for the next lie too.
Most of the gain was such bytes, up to a tenth of all that the cheat really sent.

**Fix.** The allowance pays nothing in a period with a claim across an outage, unless known causes cover the gap. No tracker gives out peers in an outage, so few honest bytes go unrecorded then. After a restore or a move many do, so a window's inputs now list those times apart, and the allowance still pays for them.

These are fake bytes paid and honest bytes credited, on 400 members and seeds 183000 to 183007.

| | without audits | with audits |
| --- | --- | --- |
| Level 2 | 16.2%, 99.97% | 10.0%, 99.95% |
| Level 3 before | 24.1%, 99.94% | 16.9%, 99.94% |
| The gap is evidence again | 20.1%, 99.95% | not run |
| Such a claim is weighed like a newcomer's | 18.6%, 99.95% | not run |
| **No allowance** | 10.8%, 99.92% | 5.5%, 99.93% |
| No allowance, and the gap is evidence again | not run | 3.5%, 99.95%, and 5% are flagged |

The table has the first version, which denied only the claim that spans the outage. Its tester showed that a cheat who lies just after one is shielded by any other member's claim across it, and was paid 2.0 of 2.5 GiB. So the rule now covers the whole period, as the shield does. That cheat now gets 0.8 GiB, which is the slack. The release gives it 0.02, since its record falls there.

**What is left.** With the final rule and the command in the evaluation, these cheats keep 7.8%, which is still worse than level 2's 5.6%. Such a cheat's record also wins it backing that is in dispute, as against another cheat's claim. On the seed of the known test that was 4.9% with the first version and 5.5% with the second, against a limit of 5%, and small communities differ widely. Weighing the claim like a newcomer's as well gave 9.5% without audits and 6.4% with them, and cost honest members more, so it was dropped.

**They are still not flagged,** where level 2 flagged about one in eight. That takes evidence from an outage, and a fault must never count against a member: a leecher that finishes and leaves in one gives its seeder the same claim.

**Cost.** An honest seeder whose leecher took more in an outage than its silence excuses, and never announced again, has those bytes held until a pardon. With the final rule, honest members beside these cheats are credited 99.86%, against 99.97% before it and 99.95% at level 2. In `outage`, which has no cheats, they get 99.99%.

**Tests.** `TestARecordEarnsNoAllowanceAcrossAnOutage` in `internal/core/score/v2`. A case of `TestKnownBugCheatsArePaid` in `internal/offline/evaluate` shows the rest.
