# Fakers that serve nothing kept the slack, and stayed good

**Found by** the evaluation, and among real clients by the tester of verdicts and credit.

**How it showed.** Two fakers beside real libtorrent swarms and three witness machines kept 8 to 28% of their claims, and stayed `good`.

**Cause.** Their claims fitted in the slack and the timing error. Nearly all was paid in their first two windows, before any witness had asked them for a piece. Denying the slack only after a failed audit would therefore have changed little, and was not built.

**Fix.** Where witnesses can audit, a member with no good piece, no download in the swarm and no good record gets only what the others' claims leave. Its held bytes have it audited, and a good piece releases them. In two real runs the fakers then had 0 and 0.4% and were suspect, and honest members had 100 and 99.8%. A third run was cut off at 300 s, before it had an answer.

**In simulation** that did not help at first. A trace of each payment showed two routes. A closed period takes exactly what it claims from its neighbours' surplus, so its gap is zero, and the timing error was weighed only while it was open.
The other was [a lapse in audits](outage-of-witnesses-pays-fakers.md). Now the timing error counts at every age, and a surplus does not offset it. These are fake bytes paid, and the credit of honest members with a blocklist, on 400 members and seeds 44000 to 44004.

| | `gleaners` | `fakers-excused` | `fakers-excused-known` | `blocklists` |
| --- | --- | --- | --- | --- |
| Before | 74% | 66% | 90% | 99.99% |
| Only denying the slack to members with a good record too | 63% | 49% | 97% | 99.98% |
| **Both routes closed** | 0.9% | 28% | 88% | 99.1% |
| And no slack for a good record | 2.6% | 8% | 84% | 96.3%, one suspect |
| Or a held claim earns no record | 4.0% | 12% | not run | 98.5%, one suspect |

On the new seeds 46000 to 46004, `gleaners` went from 79 to 0.4% and from none to 8 of 10 suspect, and `fakers-excused` from 65 to 37%. Members with a blocklist went from 99.8 to 99.3%, and one of 60 was suspect.

That [held small honest seeders](small-honest-seeders-held-for-timing.md) for good, so the wait was then limited, and `gleaners` keep about 8%.

**What is left.** A faker that earns a record keeps the slack, and nothing tells it from a member with a blocklist. Much of the pay in `fakers-excused-known` is backed by its charged puppet, which the design allows. `TestKnownBugExcusedFakersWithARecordArePaid` shows it.
`skimmers` and `ring-one-copy` hold the data, and the design names them as beyond proof.

**Cost.** A seeder that no witness has met waits for its first audit where its swarm has a gap. On 400 members and seeds 33000 and 33001, honest uploaders paid in time went from 100 to 99.7% in `ordinary`, and from 87 to 81% in `hard`, which varies by several points between runs.

**Test.** `TestTheSlackIsOnlyForMembersWithASignOfTheData` in `internal/core/score/v2`, and `TestFakersThatHideInTheTimingErrorAreNotPaid` in `internal/offline/evaluate`.

**The script failed again** once small honest seeders were paid after eight intervals. [Who gets the slack](../who-gets-the-slack.md) has the causes and the fix.
