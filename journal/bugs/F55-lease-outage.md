# F55: a lease runs out during an outage

**Found by** the tester of witnesses and conviction.

**How it showed.** After all nodes had been down for longer than a lease, 4 and 5 of 8 holders lost it to a process that stood by, though they had never stopped polling.

**Cause.** The directory subtracted plain log times. Its log has no ticks, so it cannot tell an outage from a quiet time.

**Fix.** From feature level 3 the node asks the torrent shards how long they have served since the holder was seen, and the command carries the sighting after which the lease lapsed. A later sighting voids that, so a delayed command takes nothing.
Inferring outages from gaps between all machines' heartbeats was rejected: the replacement of a site's only machine would wait a whole lease more.

**Cost.** Each poll of a process that stands by asks every torrent shard one question.

**Tests.** `TestNoOutageRunsALeaseOut` in `internal/api`.
