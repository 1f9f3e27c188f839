# Transfers put later credit under the wrong site id or torrent

**Found by** the second tester of the changes to credit. The member's totals are right in both cases.

**A pardon went to an earlier site id.** A member had 100 MiB held under one id and 900 under the next, and then 150 small held verdicts. The pardon gave all to the first id. A full list of holds merged the two oldest of one hash, and kept the older window, by which the feed finds the id.

It now merges the two that move the fewest bytes over the shortest time, and keeps the larger one's window. The tester's script passes, and `TestSmallHoldsAreMergedBeforeLargeOnes` in `internal/core/ledger` shows it.
That only narrowed the bug, since the ledger did not know when an id had changed. Now a delivery says so, from the node's copy of the directory, and holds are not merged across that time. `TestHoldsAreNotMergedAcrossAChangeOfSiteID` shows it.
Learning the id from usage was weighed. A hold's usage comes before there is any hold, so the ledger would have to keep an id for every member and torrent.

**`awarded` by torrent was off where multipliers differ.** The allowance pays held bytes at their average multiplier, and the judge corrects that with each release, which may be on another torrent. 100 MiB at 100% were awarded 148.

The judge is unchanged. The feed now takes an advance from each multiplier in proportion, so that it is worth the average. And each hold keeps its own worth: it is never awarded more, and what it lacks is owed until the judge pays it.
That costs one more list for such a member, and a transfer may have `awarded` without `credited`. `TestAdvancesAwardEachTorrentItsOwnMultiplier` and `TestEachTorrentEndsWithItsOwnMultiplierWhateverWasAdvanced` show it.

**What is left.** While some bytes stay held, the judge's total follows the average of all unbacked bytes, so no choice of torrents can make each exact. In the tester's random load a few torrents were then off by up to a sixth.
That ends when the rest is released or pardoned. Only a judge that kept named holds would avoid it. Level 4 [prices bytes by their holds](../totals-by-torrent.md#named-holds), and `TestAwardedRunsAheadOfCreditedAfterAnAdvance` shows it.

**Tried, and dropped.** The judge corrected its advances only when a release repaid one, and otherwise paid a release its own worth. The known test then passed.
But the member's total went wrong once all was backed, by 7,987 MiB for 7,782 and 7,167 for 7,372, and another torrent was awarded 100 MiB for 60 credited. A wrong total is worse than a right one that is shared out early.
