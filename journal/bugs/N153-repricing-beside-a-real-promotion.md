# N153: a repeated repricing gave a correction back beside a real promotion

**Found by** the tester of these fixes, on real processes.

**How it showed.** A promotion of 200% began too early, and was repriced. Once bytes of the real one were held, a repeat returned 160 of the 200 MiB.

**Cause.** The fix of N60 took holds of any window for a bound, and its other bound ignored a release of which the allowance had paid a part.

**Fix.** Such a release counts as paid, and only a list that is long enough to have merged gives holds of other windows.

**Test.** `TestARepricingIsGivenOnlyItsOwnWindowsOfAShortList`.

**Cost.** None.
