# The waits of one request add up to over 10 s

**Found by** a tester, from reading.

**How it showed.** It was not seen on real processes. An announce could wait 5 s for the directory, 4 s for a download slot, 4 s for the directory again and 4 s for its shard.
A scrape could likewise wait for the directory, for the record of its passkey's use, for its turn and for the shards.

**Cause.** Each wait had a limit of its own, counted from its own start.

**Fix.** All that comes before a request's last call to the cluster ends 5 s after its arrival, and that call takes at most 4 s. The wait for the record of a passkey's use ends after 9 s.

**Cost.** Such a request gets a 503 where it might have got a late answer. Time in the queue for a TLS handshake, up to 3 s, still comes on top.

**Test.** `TestTheWaitsOfOneRequestShareADeadline` in `internal/frontend`.
