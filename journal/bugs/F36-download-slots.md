# F36: download slots are too few or too many, or refused from a stale copy

**Found by.** The testers of the clients, the reports and the core.

**How it showed.** A crashed client's ghost filled a second slot. During an election 10 to 20 of 60 members got a download too many. After an import had given slots, another node refused for good.

**Cause.** Shards counted leechers. A shard that was silent for 0.3 s counted as having none. The refusal took no barrier.

**Fix.** Shards count torrents. A new download waits up to 4 s for every shard, and is then told to try again. A refusal follows a barrier and a second look at the member's slots. All of this applies at every level that has slots.

**Cost.** While any torrent shard has no majority, members with a limit can start no download. Their running ones go on.

**Test.** `TestASlotIsATorrent`, `TestASilentShardMayHoldADownload` and `TestOnlyACurrentCopyRefusesADownload`.
