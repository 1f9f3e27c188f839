# N42: a repeated announce turned a crash into a charge

**Found by** the tester of witnesses, on real processes.

**How it showed.** A client crashed, its last announce arrived again, and 12 MiB were charged without staff.

**Cause.** An announce was dated by its arrival.

**Fix.** It is dated by the `tracker id` that it echoes. See [charges by staff](../charges-by-staff.md).

**Test.** `TestOnlyALaterAnnounceOfTheSameClientDenies`.

**Cost.** A ghost whose client echoes no id, or that stops early, reads `interrupted` and ranks lower.
