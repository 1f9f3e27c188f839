# Transfers put later credit under the wrong site id or torrent

**Found by** the second tester of the changes to credit. The member's totals are right in both cases.

**A pardon went to an earlier site id.** A member had 100 MiB held under one id and 900 under the next, and then 150 small held verdicts. The pardon gave all to the first id. A full list of holds merged the two oldest of one hash, and kept the older window, by which the feed finds the id.

It now merges the two that move the fewest bytes over the shortest time, and keeps the larger one's window. The tester's script passes, and `TestSmallHoldsAreMergedBeforeLargeOnes` in `internal/core/ledger` shows it.
That narrows the bug and does not end it, since the ledger does not know when an id changed: `TestKnownBugMergedHoldsCanNameAnotherSiteID`. Findings that carried the id would end it, which was not built.

**`awarded` by torrent is off where multipliers differ.** The allowance pays held bytes at their average multiplier, and the judge corrects that with each release, which may be on another torrent. In `TestKnownBugAdvancesAwardATorrentAnothersMultiplier`, 100 MiB at 100% are awarded 148.
No fix was tried. Transfers only rise, so the excess cannot be taken back. The judge would have to advance named holds at their own multiplier, and it keeps one pool.
