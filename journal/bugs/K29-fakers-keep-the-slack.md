# Fakers that serve nothing kept the slack, and stayed good

**Found by** the evaluation, and among real clients by the tester of verdicts and credit.

**How it showed.** Two fakers beside real libtorrent swarms and three witness machines kept 8 to 28% of their claims, and stayed `good`.

**Cause.** Their claims fitted in the slack and the timing error. Nearly all was paid in their first two windows, before any witness had asked them for a piece. Denying the slack only after a failed audit would therefore have changed little, and was not built.

**Fix.** Where witnesses can audit, a member with no good piece, no download in the swarm and no good record gets only what the others' claims leave. Its held bytes have it audited, and a good piece releases them. In two real runs the fakers then had 0 and 0.4% and were suspect, and honest members had 100 and 99.8%. A third run was cut off at 300 s, before it had an answer.

**What is left.** In simulation it does not help: `gleaners` were paid 76% against 58% without it, and `fakers-excused` 62% against 70%, each from four cheats. Where their backing comes from was not traced. `TestKnownBugCheatsArePaid` shows it.

**Cost.** A seeder that no witness has met waits for its first audit where its swarm has a gap. On 400 members and seeds 33000 and 33001, honest uploaders paid in time went from 100 to 99.7% in `ordinary`, and from 87 to 81% in `hard`, which varies by several points between runs.

**Test.** `TestTheSlackIsOnlyForMembersWithASignOfTheData` in `internal/core/score/v2`.
