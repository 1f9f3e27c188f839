# R74: an overloaded HTTPS port reset clients that were still waiting

**Found by** the black-box check, as [K67](K67-an-overloaded-https-port-resets.md).

**How it showed.** 1,200 clients each sent one `stopped` at once, to a node of one core with an RSA-4096 key. The port reset 834, whose last bytes were never counted.

**Cause.** A connection was reset once it had waited 3 s for its handshake, or when the queue was full. Earlier notes compared that only with a 503, which is as bad. But most clients wait far longer than 3 s, and a burst ends.

**Fix.** A connection keeps its place until its client hangs up, or for two minutes. One `poll` over the late connections, four times a second, frees the places of those that have gone, and each is looked at again before its cryptography.
While the queue is full the listener ignores SYNs, as it does for a full link. The earlier attempt stopped accepting instead. That fills the kernel's queue, which serves the oldest first, and so makes everyone late and puts a flood first.
The queue of addresses that are over their rate limit still resets its oldest, so that they cannot close the listener.

All 1,200 were then counted, in 13 s, and also with a queue of 375 places.

**Cost.** An overloaded port can answer later than 10 s, and holds up to 16,384 connections for longer. In an overload that lasts, a client that gives up first still loses its `stopped`, and libtorrent waits only 5 s. Nothing tells a `stopped` from the rest before the handshake.

**Tests.** `TestAnOverloadedHTTPSPortAnswersEveryClientThatWaits`, `TestAFullQueueClosesTheListenerAndThoseWhoLeaveCostNoCryptography` and `TestAConnectionKeepsItsPlaceUntilItsClientHasGone`.
They replace `TestOverloadIsRefusedBeforeAnyCryptography`, which required the resets.

`TestKnownBugALastingOverloadLeavesHTTPSClientsUnanswered` shows what is left.
