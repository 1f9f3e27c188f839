# A resume that only a backup URL hears loses a run (open)

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 300 MiB of 400 count, as in the release 79328b7.

**Cause.** rTorrent's zeros have no event, so they get no id. libtorrent gets one, and returns to its first URL without echoing it.

**What was tried.** [A rule](../late-requests.md#other-clients) that mends rTorrent was finished too late to land. Nothing was tried for libtorrent.

**Test.** `TestKnownBugAResumeThatOnlyABackupURLHearsLosesARun` in `internal/core/torrent`.
