# The waits of one request add up to over 10 s

**Found by** a tester, from reading.

**How it showed.** It was not seen on real processes. An announce could wait 5 s for the directory, 4 s for a download slot, 4 s for the directory again and 4 s for its shard.
A scrape could likewise wait for the directory, for the record of its passkey's use, for its turn and for the shards.

**Cause.** Each wait had a limit of its own, counted from its own start.

**Fix.** All that comes before a request's last call to the cluster ends 5 s after its arrival, and that call takes at most 4 s. The wait for the record of a passkey's use ends after 9 s.

The first fix left out the wait for a TLS handshake, which could add 3 s. Both times now run from the connection's arrival. Only 3 s of a handshake count, since the queue holds none longer, and a slow client would otherwise never be served.
A request that is out of time also waits for no further barrier, after which it would have been refused anyway.

**Cost.** Such a request gets a 503 where it might have got a late answer. After a handshake of 3 s or more, its waits before the last call have 2 s in place of 5.

On real nodes, requests after a ClientHello that was 2.9 or 7 s late were served as before. With the other two nodes paused, the slowest 503 took under 7 s with and without the second fix, so only the tests show the bug.

**Tests.** `TestTheWaitsOfOneRequestShareADeadline` and `TestARequestThatIsOutOfTimeWaitsForNoFurtherBarrier` in `internal/frontend` fail without the fix. `TestAClientWithASlowHandshakeIsStillServed` holds its limit.
