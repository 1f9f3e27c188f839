# A large window could be replayed only on its shard's leader

**Found by** the tester of stress.

**How it showed.** The last window of a long storm had 104 MiB. Other nodes always answered 503 for it, and `member replay` gave up after 15 s on the leader.

**Cause.** A window is one page whatever its size, and a reply between nodes is limited to 62 MiB.

**Fix.** From level 3 a page is read in parts of 8 MiB, each with the size and checksum of the whole. The commands wait five minutes for a replay, a swarm or recorded windows.

**Cost.** The leader keeps such a page until its last part is read, or another large one takes its place. A first version read it whole for each part.

**Test.** `TestAWindowOfAnySizeIsReadInParts` in `internal/core/torrent`.
