# N63: one absurd claim turned a repricing around

**Found by** the tester of the staff API, on real processes.

**How it showed.** After a claim of 2^62 bytes, a seeder was raised to 220 MiB where 20 is right.

**Cause.** The worth of all claims and that of the unpaid ones both saturated, and one was taken from the other.

**Fix.** The paid part of each claim is priced first, and only those are summed.

**Test.** `TestAnAbsurdClaimLeavesARepricingRight`.

**Cost.** None.
