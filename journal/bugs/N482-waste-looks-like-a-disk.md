# N482: waste makes a client seem to report its disk (open)

**Found by** the tester of the counter's fixes, on real processes. The fifth release is exact.

**How it showed.** An unmeasured deaf client's second run wasted exactly as much as its first had fetched. 920 MiB of 940 counted.

**Cause.** Two runs whose `downloaded` and `left` come to one sum pass for those of a client that reports its disk, which counts only the higher.

**Fix.** None was tried. A start from zero shows that a client does not report its disk, and the series could remember that.

**Test.** `TestKnownBugWasteCanMakeAClientSeemToReportItsDisk`.

**Cost.** None.
