# N284 and N285: of two repricings of withheld upload, one was lost

**Found by** the tester of the fix of R63, on real processes.

**How it showed.** Two nearby periods were repriced while all their upload was withheld. After a pardon the site had 8,000 MiB for 1,700, and with overlapping periods 10,000 for 1,000.

**Cause.** A repricing that shares windows with an earlier one is refused, but only the earlier one's corrections showed that it existed.

**Fix.** The member shards' unfinished repricings are checked too. A round also takes only one for each member, since the second of two equal corrections passed for a repeat.

**Test.** `TestARepricingThatHasCorrectedNothingYetStillRefusesOneBesideIt` and `TestTwoEqualCorrectionsOfLateUploadAreBothMade`.

**Cost.** The second period is refused even if it concerns other members. The refusal names the period that covers both.
