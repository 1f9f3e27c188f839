# A resume that only a backup URL hears loses a run (open for libtorrent)

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 300 MiB of 400 count, as in the release 79328b7.

**Cause.** rTorrent's zeros have no event, so they get no id. libtorrent gets one, and returns to its first URL without echoing it.

**Fix for rTorrent.** [Its zeros at a new URL are a start](../late-requests.md#other-clients).

**Tests.** `TestRTorrentResumesWithoutAnEventAtABackupURL` and `TestKnownBugAResumeThatOnlyABackupURLHearsLosesARun` in `internal/core/torrent`.
