# N341: a deaf client's request is taken for a copy of another

**Found by.** The [model of the black box](../a-model-of-the-black-box.md), and seed 16867 of the runs under fresh keys.

**How it showed.** Of 1,500 long-lived traders with up to 4,000 announces, four ended too low and one was late. A run of the black box has five such traders.

**Cause.** A record keeps three bytes of each of up to 512 requests. So one new request in 33,000 passed for a copy. If that was a start, its key was not fresh, and the run's download or the whole run was lost.

**Fix.** From level 5 the fingerprints of an unmeasured or mirrored client have four bytes, which makes that 256 times rarer. A record keeps the size with which it began.

**Test.** `TestAStartIsNotTakenForACopyOfAnotherRequest`. The five seeds of the model pass.

**Cost.** A byte for each fingerprint, so a busy deaf client's record grows from 1.7 to 2.2 kB. `TestARecordStaysSmall` allows just that. Wide fingerprints for every client added a byte to each idle seeder, and were not kept.
