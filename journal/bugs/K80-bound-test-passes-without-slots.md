# K80: the test of the bound with pardons and lost results passes without the slots

**Found by** the third adversary of the conviction rule.

**How it showed.** With the slots taken out, the share of victims that reached the bar stayed under α.

**Cause.** That share is far below its bound, so it shows little.

**Fix.** A second test holds each game to the martingale of the proof after every step, with pardons, revocations, stale and lost results, and a neighbour who wins every trial that is not dialled.
It fails at seed 61 without the slots, and also if the neighbour's trials count. It still passes if slots are not given up after a lost number or a pardon, so that step rests on reading and on the tests of order.

**Cost.** A second of test time.

**Tests.** `TestNoUpsetAndNoNeighbourTakesTheEValuePastTheMartingale` in package `conviction`.
