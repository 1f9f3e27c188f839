# R92: a member harvests addresses by asking once for each torrent

**Found by** the developers, who documented it.

**How it shows.** A member that starts each torrent as a leecher, and moves nothing, gets a full list from each. The last release's manual said that a member cannot harvest.

**Cause.** Lists are limited for each torrent, and not for each member.

**Attempt.** The remedy that harms no download is a short list once a member has begun 8. It was tried on a torrent shard, by lowering `numwant` as the announce port would. The modelled site had 250 swarms of lognormal size with a median of 5, and 842 seeding members, of whom a few seed much. There was one seed.

| peers in a list after the first 8 | members seen in one pass |
| --- | --- |
| 50, as today | 828 |
| 10 | 656 |
| 3 | 372 |
| 1 | 177 |

Most swarms are small, so a list that is long enough to download from hides little. It was not kept.

**What is left.** Only empty lists would bound the harvest, with a budget that download earns back. But a member who adds 250 torrents at once sends the same requests, and would get no peers with which to earn any. That is no twin, as a reviewer showed: the two differ after one interval, and a budget would only slow the honest one. It needs a count for each member across all shards, and was not built. The bug is open, as `TestKnownBugAskingOnceForEachTorrentHarvestsAddresses`.

**The rest of R92.** A flood within the rate limit, or behind a TCP balancer, costs others time. No answer is wrong, and no promise is broken.
A flood over 200,000 torrents [sends what a seedbox's restart does](../rate-limit.md). Ordering handshakes by the address in a PROXY header would be speed work, and was not tried.

**Cost.** None, since nothing was changed.
