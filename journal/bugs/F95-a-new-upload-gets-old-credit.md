# F95: a torrent that is uploaded again gets the deleted one's credit

**Found by.** The tester of the bridges.

**How it showed.** Upload that awaited its verdict was written to the history of the new id. Members' totals are right.

**Cause.** The feed looked the site's id up when it was read. So did the activity, and the ends of peers.

**Fix.** At level 3 the directory keeps a hash's earlier ids for 32 days, each with the time at which it ended. A verdict's transfer records its window.
Usage, activity and peers take the id of their time. At first an active peer took the present id, and the tester of the change showed that its end then came under another. A verdict takes that of its window. For the window in which the id changed, the feed reads the
recorded inputs, and divides the verdict's bytes in proportion to the claims under each id.

**Weighed.** Giving that window to the old id would move the new torrent's first half hour, which is its busiest. Giving it to the new id fails the tester's script.
Carrying the id with each claim would change the announce, the window's inputs, the finding and the scorer, for something that no verdict depends on.

**Cost.** A few bytes for each verdict in the feed. While the torrent's shard is down, a page of transfers that needs such a window is `delayed`. Totals are not.

**Still open.** Usage has only the time of its delivery. If the deletion and the new upload both come before that, the last `claimed`, `downloaded` and seeding time name the new id.
That takes a member shard that is down, or both within about a second. A mark on queued usage would mend it, and was not built: the outbox merges usage in place, and seals some that may have been applied.

**Test.** `TestBytesKeepTheSiteIDUnderWhichTheyWereAnnounced` and its neighbours in `internal/api`, `TestADeletedTorrentKeepsItsCreditWhenItIsUploadedAgain` with UNIT3D's tables,
and `TestKnownBugUsageThatIsDeliveredLateNamesTheTorrentsNextID`.
