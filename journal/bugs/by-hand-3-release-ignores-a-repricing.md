# By hand 3: A release's preview, receipt and log entry ignore a repricing

**Found by** a tester who used the console.

**How it showed.** They said 3.0 GB where the member netted 298 MB.

**Cause.** A release awards bytes at the multiplier of their claim, and a standing repricing corrects that afterwards. Nothing asked the repricing.

**Fix.** The preview asks each standing repricing what it would correct for the members that it waits on, by the calculation that makes the correction. That is `repriced`. The preview's `seen` carries it, so the receipt and the log have it too, and the console shows the net amount.

**What is left.** If a release pays less than its preview showed, the receipt scales the correction. Bytes from before level 6 name no price, and are not forecast.

**Cost.** Two reads of history for each member that a repricing waits on.

**Test.** `TestAReleaseSaysWhatARepricingLeavesOfIt`. It has no browser test of its own.
