# R24: deaf clients lose more on a faulty network than at level 3

**Found by** the developers, in the comparison of both counters.

**How it shows.** With a fifth of all requests late and a tenth lost, clients without tracker ids lose 4.95% of their upload in 1,000 generated histories. Level 3 loses 4.40% of the same.

**Cause.** These histories were not traced one by one. Most likely it is the rule that a fall is a late request until something shows a reset.

**Still open.** No fix was tried for this alone. [Counting by series](../counting-by-series.md) has the attempts at its parts.

**Test.** `TestKnownBugDeafClientsOnAFaultyNetworkLoseMoreThanAtLevel3`.

**Cost.** None, since nothing was changed for it.
