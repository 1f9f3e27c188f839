# J50. NexusPHP's seed time falls, and its list of claims fails

**Found by** the tester who compared the product with outside sources.

**How it showed.** After a lapse 12 of 20 seed times were a second lower, and the site's sort by an unsigned difference failed.

**Cause.** The ledger's time replaced an estimate that is a difference of whole seconds.

**Fix.** The first estimate after a transfer leaves a second out, so one run never ends too high. Whatever is still too high is carried forward, and comes out of the next estimate and the next transfer. UNIT3D's column is still corrected downwards.

**Cost.** The estimate is a second low until its transfer. One existing test expected it to equal the difference of the row's times, and now expects exactly one less.

**Tests.** `TestNexusPHPsSeedTimeNeverFalls`.
