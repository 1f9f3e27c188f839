# A resume that only a backup URL hears loses a run

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 300 MiB of 400 count, as in the release 79328b7.

**Cause.** rTorrent's zeros have no event, so they get no id. libtorrent gets one, and returns to its first URL without echoing it.

**Fix for rTorrent.** [Its zeros at a new URL are a start](../late-requests.md#other-clients).

**Fix for libtorrent.** The chain keeps its first URL, and the newest id that has come back at each other. A start that is new at a backup URL notes a pause, and a later `started` at any URL counts from there.
Stock libtorrent whose first URL failed through a pause now counts 7 MiB of 7, and counted 5. Of 40,000 scripted histories with two URLs six went from low to exact, and of 145,884 others none changed.

**Cost.** About 6 bytes for each peer of libtorrent, and 20 for each further URL. If a first start is replayed to another node's name, and the next announce is the `started` that follows an interface's return, the requests are the same and the run counts twice:
`TestKnownBugACopiedStartAtAnotherNameAndAReconnectCountARunTwice`. That takes a replay and a rare event, and the loss took one node that is down.

**A bug of the fix, in no release.** It stored the URL's hash as four raw bytes at a record's end, where a set top bit ran into the varint after it. The tester of the fix found that at once on real processes.
The scripted histories had only small hashes, and now have large ones.

**Tests.** `TestRTorrentResumesWithoutAnEventAtABackupURL`, `TestLibtorrentResumesAtABackupURLAndReturnsToItsFirst` and `TestAnyURLsHashLeavesTheRecordReadable` in `internal/core/torrent`.
