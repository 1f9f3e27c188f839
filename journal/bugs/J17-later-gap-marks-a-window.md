# J17: A later gap marks a window whose reports have all come

**Found by** the tester of clients' records.

**How it showed.** The window of 0 to 6 s waited for its deadline and read `insufficient_evidence`, because the report on 8 to 10 s was late.

**Cause.** A hole in an unassigned stay's reports was dated from the stay's opening.

**Fix.** Under `SilenceHoldsNothing` it begins where it did while it was the stay's tail: at the last report before it, less the head start. Stays that share their debts keep the old rule.

**Cost.** None beyond the tail's own limit, a clock that is ahead with a join and reports that are all as late.

**Tests.** `TestALaterGapMarksNoWindowWhoseReportsHaveCome`. The property tests of finality pass unchanged.
