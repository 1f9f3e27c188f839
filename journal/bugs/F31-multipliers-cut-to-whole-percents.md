# F31: the product of multipliers is cut to a whole percent

**Found by.** The testers of the clients and of the reports.

**How it showed.** 50% of 25% charged 12%, 5% of 10% charged nothing, and three times 1000% gave 655.35 times the bytes.

**Cause.** The product travelled as a 16-bit percentage, in announces, claims and usage.

**Fix.** From level 3 it is exact to a millionth, and so is the remainder that an account carries. A whole percentage keeps its encoding, so old logs and windows read as they did. See [the decision](../announce-terms.md#multipliers).

**Cost.** Up to five more bytes wherever a fraction is stored, and wider fields in memory: 8 bytes more for a claim.

**Test.** `TestTheProductOfThreePercentagesReachesWindowsAndTheLedgerWhole`, `TestAFractionOfAPercentIsChargedExactlyInAnyBatches` and `TestAFractionalMultiplierWeighsUploadExactly`.
