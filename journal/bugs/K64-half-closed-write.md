# A client that shut its sending side got 503, and a forgotten key

**Found by** reading, before the release. The tester of the core showed the first on real processes.

**How it showed.** A write sent as `nc -N` does was always refused.

**Cause.** A FIN was taken for a client that had given up.

**Tried, and undone.** The kernel records when the last data and the last segment came, so a FIN within 50 ms of a request under a second old was taken for a half-close. That passed the script.
But a relay that stalls delivers an abandoned request and its FIN together, and [the write was then made over a later one](abandoned-write-lands.md), which is worse. The node sees the same segments in both cases.
Only a reply can tell them apart, by the reset that it draws, and HTTP/1.0 has no interim reply.

**Still open.** A half-closed write gets 503, and changes nothing. A key is still forgotten after a day or 250,000 writes. Keys are random, so no bounded state can recognize all old ones. An index in the archive could, but a site that derives its keys from the request relies on their end, and would lose writes in silence. That was weighed and not built.

**Test.** `TestKnownBugAHalfClosedWriteIsRefused` and `TestKnownBugAnAttemptUnderAForgottenKeyTakesEffectAgain` in `internal/api`.
