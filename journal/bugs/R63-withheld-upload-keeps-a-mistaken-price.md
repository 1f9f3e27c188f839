# R63: upload that was withheld during a repricing kept its mistaken price

**Found by** the developer of repricing.

**How it showed.** After a blunder of 1000% had been repriced, a pardon paid 13,500 MiB too much.

**Cause.** Only paid bytes can be corrected, and nothing remembered the repricing for the rest.

**Fix.** From feature level 5 the member's shard keeps it, with the bytes that were withheld in its windows. When those change, the round of automatic actions runs it again for that member. A later repricing of an overlapping period replaces it.

**Test.** `TestUploadThatARepricingFoundWithheldIsRepricedWhenItIsPaid` and `TestARepricingThatWasNarrowedDoesNotComeBackWithLateUpload`.

**Cost.** Each round reads every member shard once more. The site shows the wrong price until the next round, which is up to 10 s, and takes 100 members of each shard. A row stays for as long as its bytes are unpaid.
Upload that has no verdict yet is [repriced automatically too](N440-no-repeat-after-an-outage.md).

**Download.** Nothing but its transfers said when a download was charged, so it was not refunded after seven days or without `transfer_feed`. From feature level 5 [the ledger keeps bills](../bills-by-window.md). The tests are `TestARepricingRefundsDownloadWithoutItsTransfers` and `TestARepricingAcrossTheSwitchRefundsEachDownloadOnce`.

**Open.** What level 4 charged without transfers has left no record, so it stays. Nothing was tried for the other limits in [the manual](../../docs/blunders.md).
