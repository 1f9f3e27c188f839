# `salvage` left credit out, and named no shard

**Found by** the tester of the operator's tools.

**How it showed.** One disk's torrent shard had stopped 25 s before another's member shard. The restored cluster had 20 of 165 MiB, and nothing said so.

**Cause.** A member shard skips the deliveries that the torrent shard's copy does not have, which keeps each counted once. The cursors then agree, and only a disagreement was reported.

**Fix.** If a skipped delivery came more than 5 s after the torrent shard's end, `salvage`, `verify` and `restore` name both shards, the time and what is left out.

**What is left.** That credit is still left out, as the manual says. Keeping it would judge the older copy's open windows twice.

**Cost.** None.

**Test.** `TestSalvageNamesATorrentShardThatIsFarBehind` in `internal/backup`.
