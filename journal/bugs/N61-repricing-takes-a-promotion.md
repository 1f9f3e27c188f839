# N61: a repricing took away a true promotion

**Found by** the tester of the staff API, on real processes.

**How it showed.** It took 350 MiB where 270 is right.

**Cause.** The last window that it covers ends after the time whose multipliers it read.

**Fix.** That window is priced apart, by the multipliers up to its end. Widening the range for all windows would have hidden the blunder in it.

**Test.** `TestRepricingLeavesAPromotionThatBeginsInItsLastWindow`.

**Cost.** None.
