# N510: narrowing an old repricing took back all its refunds

**Found by** the tester of the operator's tools, by reading.

**How it showed.** In a test, a MiB cost 3 MiB again once its repricing was narrowed seven days later.

**Cause.** Narrowing reverses the wider repricing and works out its own, and the transfers for that were gone.

**Fix.** From feature level 5 [bills](../bills-by-window.md) are kept for good. Where a period has neither, the narrower repricing takes over the wider one's refunds.

**Test.** `TestNarrowingARepricingKeepsItsRefundsWhenTheTransfersAreGone`.

**Cost.** In that last case, a refund that only the wider period earned stays too.
