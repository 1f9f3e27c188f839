# L3: After the allowance has paid old held bytes, newer ones expire in their place

**Found by** the tester who checked clients' records against the promises.

**How it showed.** With an expiry of 80 s, the allowance paid 51 MiB that had been held first. When those would have expired, 51 MiB that had been held for 38 s were forfeited, and their download then paid nothing.

**Cause.** The judge keeps the ages of held bytes as a few sums, and took unnamed payments from the newest. The ledger pays the oldest excused holds.

**Fix.** Under `HoldsKeepTheirAges` the ledger works the ages out from the holds that a step has moved, and records them in the step where the judge's guess differs, as it does with prices.

Having the judge take the oldest bytes would have been one line. It makes other bytes expire late in place of early, which is still wrong.

**What is left.** A member with over 128 holds has some merged, and those count as being as old as their newest part.

**Cost.** History steps have a new version, 18, which only such steps use.

**Test.** `TestHeldBytesExpireAtTheirOwnTimeWhateverElseIsPaid`.
