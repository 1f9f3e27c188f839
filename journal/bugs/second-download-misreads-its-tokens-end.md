# A second download's end was misread, and a repair made no snatch or a second one

**Found by** the author of the fix in token-outlives-a-second-download.md, who left the first two cases open, and by the recordings of real clients.

**How it showed.**

- A peer that had snatched downloaded again, and reported its last byte before `left` was zero. Its token stayed.
- A client restarted during a recheck that it had announced. Its token ended, though it had fetched nothing.
- A libtorrent seeder fetched spoiled pieces within a grace of its recheck, and made no snatch. Later it made one.
- Transmission 3 made a second snatch when it repaired what it had just downloaded.
- A client finished and restarted, and its new `started` overtook its `completed`. That made two snatches.

**Cause.** The first three asked the counter's marks whether the peer had downloaded. Those may hold an earlier download, and lack bytes that only the tracker id has counted.
In the last two the snatch was noted in one of the client's records, and the other made it again.

**Fix.** From feature level 3 a record remembers whether it has fetched bytes since it was last complete, or has only lost some. A third state means that it has been seen to do neither,
so a record from level 2 or from an import is read as before. Transmission's next peer id inherits the snatch unless it lacks the whole torrent. A snatch that is inferred at a restart is noted in both records.

**Cost.** One byte in a leecher's record. A client that restarts and then repairs is a new peer, and still makes a snatch of its own.

**Tests.** `TestATokenEndsWithTheDownloadOfAPeerThatHasSnatchedBefore`, `TestARestartThatOvertakesItsCompletedMakesOneSnatch`, and the recordings named `repair` in `TestRecordedClientsAreCountedExactly`, all in `internal/core/torrent`.
