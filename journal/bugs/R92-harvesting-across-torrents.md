# R92: a member harvested addresses by asking once for each torrent

**Found by** the developers, who documented it.

**How it showed.** A member that started each torrent as a leecher, and moved nothing, got a full list from each. The last release's manual said that a member cannot harvest.

**Cause.** Lists were limited for each torrent, and not for each member.

**What failed.** A short list once a member has begun 8 harms no download. It was tried on a modelled site with 250 swarms of lognormal size with a median of 5, and 842 seeding members, of whom a few seed much. There was one seed.

| peers in a list after the first 8 | members seen in one pass |
| --- | --- |
| 50 | 828 |
| 10 | 656 |
| 3 | 372 |
| 1 | 177 |

Most swarms are small, so a list that is long enough to download from hides little.

**Fix.** From level 5 each member has a budget of 100,000 seeders, which refills in four days. A leecher's first list costs its swarm's seeders, up to 200. With nothing left, a new leecher is shown only leechers.
One pass over a site of 2 million peers so shows at most a twentieth of them. A site with fewer seeders than the budget gains nothing, since an honest member may add as many torrents. `TestKnownBugAskingOnceForEachTorrentHarvestsASmallSite` shows that.

On three real nodes with 800 swarms of 200 seeders, one member saw 100,800 of 160,000, and no more after a node's restart. Another had restarted its 800 seeds twice, and still got full lists for 100 downloads.

The budget is in the shards' state, divided equally. One in the announce port would have multiplied by the nodes, and filled at each restart.
Charging every list would have drained members with many partial downloads, which announce as leechers for months. So only a record's first list is charged, and the limit for each torrent bounds the later ones.

**N710, which this fix brought.** Its tester found that each restart of a client paid again, since a new peer id gets a new record. A member with 50 downloads in large swarms lost the seeders of 11 after four restarts. A new record now inherits the payment from its member's others in the swarm, which `TestALeecherThatRestartsPaysForItsSwarmsOnce` shows.

We had believed that a client which is away for some hours pays again. It does not, since a member's latest unfinished download stays in its swarm for the whole horizon. Six kinds of return were tried, with and without a `stopped`, a new peer id and a new key.
None of 32 downloads paid again after 1, 3, 8, 24 or 60 hours, and all did after 80. `TestALeecherThatIsAwayForUnderThreeDaysPaysForItsSwarmsOnce` and `TestKnownBugALeecherThatIsAwayForDaysPaysForItsSwarmsAgain` show both sides.
By then three quarters of a budget have come back. A refill in three days would give all of it back, and a harvester a third more.

**What is left.** Whoever claims to seed a torrent is shown its leechers, and whoever is listed is dialled by others. A seedbox of 50,000 torrents sends the same requests as one who only claims them, and has a third of the site.
So a budget that spares the seedbox would not bind. `TestKnownBugPosingAsASeederShowsEachTorrentsLeechers` shows it.

**The rest of R92.** A flood within the rate limit, or behind a TCP balancer, costs others time. No answer is wrong, and no promise is broken.
A flood over 200,000 torrents [sends what a seedbox's restart does](../rate-limit.md).

**Tests.** `TestAskingOnceForEachTorrentShowsNoMoreSeedersThanTheBudget`, `TestASpentBudgetOfSeedersHarmsNoDownload` and `TestASeedboxThatRestartsSpendsNoBudget`.

**Cost.** A member that begins over 500 of the largest swarms at once waits for seeders to dial it, or for its budget. Each shard keeps a time for the members that have lately begun a download, in a new section of its snapshot.
