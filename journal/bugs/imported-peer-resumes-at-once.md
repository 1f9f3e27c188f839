# A libtorrent that is resumed just after its import counts nothing

**Found by** the tester of the clients.

**How it showed.** Its `started` was retried with bytes within a grace of the import, and 0 of 25.7 MB counted.

**Cause.** The import looked like a fresh announce, so anything lower could be its straggler.

**Fix.** From level 3 nothing below an imported base is a straggler.

**Cost.** None.

**Tests.** `TestAnImportedPeerMayResumeAtOnce` in `internal/core/torrent`.
