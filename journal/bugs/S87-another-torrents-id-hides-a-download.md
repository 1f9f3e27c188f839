# S87. Echoing another torrent's tracker id hides a download (open)

**Found by** reading, and reproduced by the tester of clients and connectors.

**How it showed.** A member reported a download of 1 GiB and echoed the id that another torrent had given the same peer id. It was charged nothing, made no snatch, and its seeder's upload stayed held.

**Cause.** That is exactly what libtorrent sends for the second hash of a hybrid that the site has not paired, and [such an announce counts only in the swarm whose id it echoes](../unpaired-hybrids.md).

**Why it is not fixed.**

- The tester proposed to put the torrent's size into the id's mark. The two torrents of its own script have one size, and a member can compute any mark, since ids are not signed.
- An id that stands still shows nothing either. An honest client echoes one for as long as the other hash's shard is down, and that shard then counts all of it.
- Charging the download in both swarms charges every honest leecher of such a hybrid twice.
- Only the other swarm can say whether it has counted these counters. That takes a message between torrent shards, and the id would have to name the whole hash.

**What it gains.** Nothing beyond reporting `downloaded=0`. `TestADownloadUnderAnotherTorrentsIDIsACaseLikeAHiddenOne` shows that it opens the same case, in which staff can charge as much.

**Test.** `TestKnownBugAnotherTorrentsTrackerIDHidesADownload` in `internal/core/torrent`.
