# The audits behind a conviction expired while it waited for staff

**Found by** the third tester of the operator's tools.

**How it showed.** Inputs were kept for 30 days, and convictions were paused for 31. The member was then convicted on audits that could no longer be replayed.

**Cause.** Only a conviction had its windows kept.

**Fix.** From level 3 a referral does too, with each further trial and at the switch. Audits that expire before the evidence reaches the bar are still lost to replay. The verdicts keep their results.

**The rest cannot be fixed while inputs expire.** A conviction rests on the member's whole history, and any honest member's history so far is also that of one who is convicted a year later. So only keeping every window for good keeps them all.
An operator can have that by setting the retention. Keeping just the windows of won bets would leave out the lost ones, and would let anyone who downloads from a seeder unannounced fill the disk for good.

**Tests.** `TestTheAuditsBehindAPendingConvictionAreKept` in `internal/core/ledger`. `TestKnownBugAuditsBelowTheBarExpire` shows the rest.

**Later.** Feature level 4 [keeps the windows of trials from the first won bet on](../owners-evidence.md#pins), which fixes the rest.
