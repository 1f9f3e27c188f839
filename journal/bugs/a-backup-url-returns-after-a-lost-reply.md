# A backup URL that returned after a lost reply lost later runs

**Found by** the test of tiers, once it excused only the bytes that are ambiguous. The bug came with [placing by heads](../placing-transmission.md), and was in no release.

**How it showed.** With a fifth of requests or replies lost, about one history in 200 lost up to a run beyond its ambiguous bytes.

**Cause.** An announce that took over from another URL became a head only if its own line had passed its old head. So its pause went unnoted, and the other URL was later measured from its own old id.

**Fix.** Any such announce that was never seen becomes the head. It costs nothing.

**Test.** `TestAURLThatReturnsAfterALostReplyBecomesTheHead` in `internal/core/torrent`.
