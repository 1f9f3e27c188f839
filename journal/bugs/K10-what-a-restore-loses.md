# What a restore loses

**Found by** reading the stated limits. All three are open, and the first two are stated limits that break no promise. Each has a case that no rule can fix. A tester showed that each also has a case outside that proof, and the line after it answers that.

**A client that started after the backup** loses what it did before its next announce. The restored shard sees an unknown peer, with counters and no `started`. So it does for a client that has slept for longer than records are kept, and for one that took a new peer id, and their counters have been counted already. Counting the first would count those twice.
That proof does not cover a member or torrent that is newer than the backup, whose bytes the restored ledger cannot have counted. But take a client that announces 10 GiB for such a torrent, with no `started`. In one history it sent them here, and the lost cluster counted them.
In the other it sent them for another tracker before this one's URL was added, and the lost cluster took them as its base. The backup, the site's lines and the announce are the same, and the right totals are 10 GiB and nothing.

**Bytes that the site has paid and the backup lacks** are taken from the member's next credit. After a restore a member's total rises by 1 GiB. That is the lost GiB, announced again, or a new one. Which it is depends on what the lost cluster acknowledged, which is in no backup. Paying it in both cases pays twice in the first.
That proof covers only a claim that spans the restore. One that begins after it is certainly new, and is taken as well. But the site is promised to end level with the ledger, and the ledger lacks the lost bytes. A site that paid every new claim would stay ahead by them for good, so paying it breaks that promise.

**Upload whose leecher's report was lost** stays held, after a restore or a move. In one history a seeder sends 1 GiB to a leecher that reports it only to the lost cluster, and leaves. In the other it sends nothing and claims 1 GiB. The restored cluster has the same backup and hears the same announce, and the second must not be paid. A mark of the restore does not help, since both claims span it.
That proof covers only a leecher that leaves. One that stays announces its `downloaded`, so the histories differ. But those bytes are not charged, for the first reason above, and letting them back a claim would let any account invent a free download after a restore.
Such bytes [blame nobody](claim-across-unrecorded-time.md), and a pardon pays them. `TestKnownBugUploadWhoseDownloadWasLostStaysHeld` in `internal/core/score/v2` shows it.
