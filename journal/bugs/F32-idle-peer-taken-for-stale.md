# F32: an idle peer's announces are taken for stale replays

**Found by** the tester of the clients.

**How it showed.** A seeder whose `downloaded` had dipped was never listed again. Bytes that were held back never counted while their peer idled.

**Cause.** Any repeat that differed from the marks was stale, however often and however regularly it came.

**Fix.** From level 3 a repeat of the newest announce is current if only `downloaded` has dipped. A held announce is read again once it has been repeated for about two intervals with nothing else between. Two spaced repeats were not enough: two replays imitated them in 1 of 200,000 disturbed histories.

**Cost.** Those bytes lag by two intervals.

**Tests.** `TestAnIdlePeerIsHeardThoughItsDownloadedHasDipped` and `TestHeldBytesCountOnceTheirPeerIdlesAtThem` in `internal/core/torrent`.

**Later.** A straggler that was replayed regularly counted twice by this rule. With [the tracker id](../tracker-id.md) nothing is held. Without one, an announce with over half of the stopped run's bytes is no longer read again, since a straggler
explains it with fewer bytes in a grace. Below half, the honest history above and the replayed one are equal: `TestKnownBugRegularReplaysOfAStragglerCountARunTwice`.
