# The audits behind a conviction expired while it waited for staff

**Found by** the third tester of the operator's tools.

**How it showed.** Inputs were kept for 30 days, and convictions were paused for 31. The member was then convicted on audits that could no longer be replayed.

**Cause.** Only a conviction had its windows kept.

**Fix.** From level 3 a referral does too, with each further trial and at the switch. Audits that expire before the evidence reaches the bar are still lost to replay. The verdicts keep their results.

**Test.** `TestTheAuditsBehindAPendingConvictionAreKept` in `internal/core/ledger`.
