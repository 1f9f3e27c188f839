# The feed scored a window again for each page

**Found by** the tester of the changes to sites, by reading.

**How it showed.** A verdict on the window in which a torrent's `site_id` changed is divided by that window's claims. Each page with such a verdict fetched the window and those that it follows, and scored them all.
A storm's window takes a place in the room for bulk replies, so staff who held those places delayed every such page. It was not timed on a real storm.

**Cause.** The claims came from the replay, which scores, and nothing was kept between pages.

**Fix.** The feed reads the inputs without scoring them, and each node keeps the sums of the last eight such windows.

**Cost.** About 5 MB for each storm's window that is kept. The first page on each node still needs a place in that room.

**Test.** `TestAWindowUnderTwoSiteIDsIsReadOnce` in `internal/api`.
