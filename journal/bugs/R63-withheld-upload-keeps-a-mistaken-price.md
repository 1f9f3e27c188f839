# R63: upload that was withheld during a repricing kept its mistaken price

**Found by** the developer of repricing.

**How it showed.** After a blunder of 1000% had been repriced, a pardon paid 13,500 MiB too much.

**Cause.** Only paid bytes can be corrected, and nothing remembered the repricing for the rest.

**Fix.** From feature level 5 the member's shard keeps it, with the bytes that were withheld in its windows. When those change, the round of automatic actions runs it again for that member. A later repricing of an overlapping period replaces it.

**Test.** `TestUploadThatARepricingFoundWithheldIsRepricedWhenItIsPaid` and `TestARepricingThatWasNarrowedDoesNotComeBackWithLateUpload`.

**Cost.** Each round reads every member shard once more. The site shows the wrong price until the next round, which is up to 10 s, and takes 100 members of each shard. A row stays for as long as its bytes are unpaid.
Upload that has no verdict yet is [repriced automatically too](N440-no-repeat-after-an-outage.md).

**Download.** Nothing but its transfers said when a download was charged, so it was not refunded after seven days or without `transfer_feed`. From feature level 5 [the ledger keeps bills](../bills-by-window.md). The tests are `TestARepricingRefundsDownloadWithoutItsTransfers` and `TestARepricingAcrossTheSwitchRefundsEachDownloadOnce`.

**Open.** What level 4 charged without transfers has left no record, so it stays.
These are the other limits in [the manual](../../docs/blunders.md).

| limit | state |
| --- | --- |
| A nearby change lessens a refund | A freeleech that was switched off by mistake half an hour after it began got no refund at all. A bill is now dated by the minute, and compared only with the multipliers from a minute before that or the blunder (`TestAFreeleechThatBeganShortlyBeforeItsBlunderIsRefunded`). A true change within two minutes before the blunder, or during it, still lessens the refund (`TestKnownBugANearbyChangeLessensARefund`). A node may price by an old multiplier for a moment, so some margin has to stay. Comparing each bill's price with [the spans of its pair](../repricing-beside-other-changes.md) would mend the rest where the prices differ, and was not built. |
| A nearby change lessens a correction of upload | Fixed. A verdict has one worth for all its window's claims, so those are [read from the recorded inputs](../repricing-beside-other-changes.md) (`TestAPromotionThatEndedJustBeforeDoesNotLessenARepricing`). |
| Erased members, and windows from before feature level 4 | Their multipliers are gone, or were never recorded. Going by today's was [measured to be wrong](../corrections.md#a-repeat-must-see-the-same-past). |
| An undo leaves erasures, deletions, balances, peers, snatch counts and second hashes | The log has no old values for these, and an erasure must keep none. Nothing was tried. |
