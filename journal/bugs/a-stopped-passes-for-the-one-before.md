# After a change of its URLs, a `stopped` of Transmission can pass for the one before (open)

**Found by** [a model of the client](../late-requests.md). It was not shown with a real one.

**How it shows.** A run is lost if it has just the bytes of the one before. If its start has failed, up to the bytes of the run before are lost.

**Cause.** With no id, it is what a copy or a retry sends.

**What was tried.** Nothing. Counting it would count each such copy or retry twice.

**Test.** `TestKnownBugAStoppedAfterAChangeOfURLsCanPassForTheOneBefore` in `internal/core/torrent`.
