# F93: the query for going back never gives 0

**Found by.** The tester of the bridges.

**How it showed.** A member that staff had deleted kept `settle_at` for good.

**Cause.** Only rows that joined the site's table were settled.

**Fix.** Such a row is settled without payment. Each pass looks for members who are owed something and have a row again, and has them paid. After a restore `pending` and `held` are zeroed first, for the members that the backup lacks.

**Test.** `TestAMemberWhoseRowIsGoneHoldsUpNoGoingBackAndIsPaidIfItReturns`.
