# A client that shut its sending side got 503, and a forgotten key

**Found by** reading, before the release. The tester of the core showed the first on real processes.

**How it showed.** A write sent as `nc -N` does was always refused.

**Cause.** A FIN was taken for a client that had given up.

**Fix.** The kernel records when the last data and the last segment came. A FIN within 50 ms of the request is a half-close, and the write is served if it is under a second old. A later FIN is a client that gave up. Sending a probe to draw a reset was weighed: HTTP/1.0 has no interim reply, and urgent data does not survive proxies.

**Still open.** Under TLS a close is announced by data, so a half-close there is still refused. A key is still forgotten after a day or 250,000 writes. Keys are random, so no bounded state can recognize all old ones. An index in the archive could, but a site that derives its keys from the request relies on their end, and would lose writes in silence. That was weighed and not built.

**Cost.** A client without a key that closes within 50 ms can have its write made up to a second later.

**Test.** `TestAClientThatOnlyShutsItsSendingSideIsServed` in `internal/api`. `TestKnownBugAnAttemptUnderAForgottenKeyTakesEffectAgain` shows what is open.
