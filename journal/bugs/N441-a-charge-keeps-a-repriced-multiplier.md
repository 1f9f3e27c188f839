# N441: a hidden download was charged at a mistaken multiplier

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** 100 MiB were billed as 1,000, after that blunder had been repriced.

**Cause.** A charge has the multiplier of the download's time, and a repricing dates it by the charge's.

**Fix.** A charge costs no more than the higher of 100% and today's multiplier.

**Test.** `TestAChargeLeavesOutASurchargeThatHasEnded`.

**Cost.** A ghost escapes a true surcharge that has ended.

**The rest.** A transfer does not say when its bytes were priced. So a repricing refunded a true charge that was made during the blunder, and missed a late one of a freeleech that was off by mistake. From feature level 5 the charge is [billed under the window in which its download began](../bills-by-window.md).
The tests are `TestARepricingLeavesATrueChargeThatWasMadeDuringItsBlunder` and `TestARepricingRefundsALateChargeOfADownloadThatRanDuringItsBlunder`. A charge that staff make after the repricing is refunded when they repeat the command.
