# `salvage` left credit out, and named no shard

**Found by** the tester of the operator's tools.

**How it showed.** One disk's torrent shard had stopped 25 s before another's member shard. The restored cluster had 20 of 165 MiB, and nothing said so.

**Cause.** A member shard skips the deliveries that the torrent shard's copy does not have, which keeps each counted once. The cursors then agree, and only a disagreement was reported.

**Fix.** If a skipped delivery came more than 5 s after the torrent shard's end, `salvage`, `verify` and `restore` name both shards, the time and what is left out.

**What is left.** That credit is still left out, as the manual says. Keeping it was tried: the member shard takes every delivery in its log, and the torrent shard forgets
those members' counters, as it does where a snapshot is ahead. This is the share of all announced upload in the restored ledgers, over 20 seeded disks:

| later deliveries | clients run on | clients have ended |
| --- | --- | --- |
| **Skipped** | 99.95% | 70.9% |
| Kept | 93.7% | 79.4% |

It was dropped, since most clients run on, and the logs of one disk nearly always end some moments apart. Kept upload whose window was still open would also never get a verdict, because
its claims were on the lost disks. A delivery names no peer and no counter, so an exact fix would have to invent both claims and counters. Level 4 [keeps the usage as a surplus](../totals-by-torrent.md#salvage), and `TestSalvageLeavesOutWhatOnlyAMemberShardHolds` shows it.

**Cost.** None.

**Test.** `TestSalvageNamesATorrentShardThatIsFarBehind` in `internal/backup`.
