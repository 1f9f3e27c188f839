# F95: a torrent that is uploaded again gets the deleted one's credit

**Found by.** The tester of the bridges.

**How it showed.** Upload that awaited its verdict was written to the history of the new id. Members' totals are right.

**Cause.** The feed looked the site's id up when it was read. So did the activity, and the ends of peers.

**Fix.** At level 3 the directory keeps a hash's earlier ids for 32 days, each with the time at which it ended. A verdict's transfer records its window.
Usage, activity and peers take the id of their time. At first an active peer took the present id, and the tester of the change showed that its end then came under another. A verdict takes that of its window. For the window in which the id changed, the feed reads the
recorded inputs, and divides the verdict's bytes in proportion to the claims under each id.

**Weighed.** Giving that window to the old id would move the new torrent's first half hour, which is its busiest. Giving it to the new id fails the tester's script.
Carrying the id with each claim would change the window's inputs, the finding and the scorer, for something that no verdict depends on.

**Cost.** A few bytes for each verdict in the feed. While the torrent's shard is down, a page of transfers that needs such a window is `delayed`. Totals are not.

**Usage that is delivered late.** Usage at first had only the time of its delivery. If the deletion and the new upload both came before that, as while a member shard is down, the last `claimed`, `downloaded`
and seeding time named the new id. Giving usage the time of its first announce was built and dropped: the outbox adds usage up in place, a mark at the deletion can stop that, but no shard hears of an id that changes without one.
So an announce carries the id, as it does its multipliers, and usage adds up only under one id. That costs up to 3 bytes for each logged announce and 6 for each usage, on sites with a million torrents.
The tester of that change found that a window merged a peer's early announces across the change, which moved their credit. A change of id ends the merging.

**Test.** `TestBytesKeepTheSiteIDUnderWhichTheyWereAnnounced`, `TestUsageThatIsDeliveredLateKeepsItsSiteID` and their neighbours in `internal/api`, and `TestADeletedTorrentKeepsItsCreditWhenItIsUploadedAgain` with UNIT3D's tables.
