# N347: a run that level 4 has paid in part counts that part again

**Found by.** The [model of the black box](../a-model-of-the-black-box.md), in 1 of 6,000 upgrades of a deaf trader with one key.

**How it showed.** Its upload was 7 MB too high from just after the switch.

**Cause.** Level 4 had paid some of the new run, and still took the `stopped` before it for the latest announce. The series began with all that was paid in the earlier runs, and added the new run whole.

**Fix.** If no fact gives the total of that `stopped`, the counters of the last request are left out of the earlier runs.

**Test.** `TestARunThatLevel4HasPaidInPartCountsOnce`.

**Cost.** Such a client can lose what its run had moved before the switch.
