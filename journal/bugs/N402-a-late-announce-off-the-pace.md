# N402: one late announce after a plain pause counts at once

**Found by** the tester who checked clients' records.

**How it showed.** A deaf client's announce was made just before its `stopped`, and came 2.5 s after the resume. Lower ones followed, and 6,108 MiB counted for 3,161.

**Cause.** No gap showed that an announce was missing, so the first one after the pause did not wait.

**Fix.** Once a client has kept the interval, an announce that breaks it waits for the next. If a `stopped` later shows that a granted claim was late, further bytes make up for it. [The series](../counting-by-series.md) has the other remedies of this kind.

**Test.** `TestALateRequestAroundAStartCountsOnce`.

**Cost.** A forced announce just after a resume counts an announce later.
