# After a change of its URLs, a `stopped` of Transmission can pass for the one before (partly open)

**Found by** [a model of the client](../late-requests.md). It was not shown with a real one.

**How it shows.** A run is lost if it has just the bytes of the one before. If its start has failed, up to the bytes of the run before are lost.

**Cause.** With no id, it is what a copy or a retry sends.

**Fix.** A copy has its original's id. So a launch's first `stopped` without one is no copy, and no retry either if a start has echoed the reply to the one before. No other of 145,884 histories changed.

**What is left** has twins. A second `stopped` without an id and with the same bytes is the same request as a copy of the first, and the test of the fix has that copy.
If the start has failed, the tracker hears a `stopped` with 100 and then one with 180. A client whose reply to the first was lost, and whose URLs were then edited, sends that too. It has moved 180 and not 280.

**Tests.** `TestAStoppedThatHasLostItsIDIsNoCopyOfOneThatHadIt` and `TestKnownBugAStoppedAfterAChangeOfURLsCanPassForTheOneBefore` in `internal/core/torrent`.
