# N482: waste makes a client seem to report its disk

**Found by** the tester of the counter's fixes, on real processes. The fifth release is exact.

**How it showed.** An unmeasured deaf client's second run wasted exactly as much as its first had fetched. 920 MiB of 940 counted.

**Cause.** Two runs whose `downloaded` and `left` come to one sum pass for those of a client that reports its disk, which counts only the higher.

**Fix.** A start with no download, which lacks no more than the run before ended with, shows that its client does not report its disk. Its leg remembers that.

**Test.** `TestWasteDoesNotMakeAClientSeemToReportItsDisk`.

**Cost.** None.
