# A client that shut its sending side got 503, and a forgotten key

**Found by** reading, before the release. The tester of the core showed the first on real processes.

**How it showed.** A write sent as `nc -N` does was always refused.

**Cause.** A FIN was taken for a client that had given up.

**Tried, and undone.** The kernel records when the last data and the last segment came, so a FIN within 50 ms of a request under a second old was taken for a half-close. That passed the script.
But a relay that stalls delivers an abandoned request and its FIN together, and [the write was then made over a later one](abandoned-write-lands.md), which is worse. The node sees the same segments in both cases.
Only a reply can tell them apart, by the reset that it draws, and HTTP/1.0 has no interim reply.

**No fix for the half-close is possible** that keeps abandoned writes out. Put a TCP relay before the node, as a balancer or a tunnel is, and take two histories.

1. The client sends a write, shuts its sending side and waits. The write must be made.
2. The relay stalls. The client sends the same write, gives up, closes, and has a correction acknowledged elsewhere. The relay goes on. The write must not be made.

In both the relay passes on the request and a FIN together. A reply does not tell them apart either, not even the first bytes of the status line, which are the same for every answer: the relay's kernel acknowledges them,
and the reset goes to the relay. Nothing obliges that to pass it on, and the tester's relay ignores it. The node can also not know whether there is a relay. So it does the same in both, and the 503 is the one that loses nothing.
The manual says so, and no promise covers such a client.

**No fix for the forgotten key is possible in bounded state.** Keys are random, so after enough writes two different sets of used keys leave a node in the same state. A key that is in one set only must be ignored in one history and applied in the other.
Two ways round that were weighed, and not built.

| option | why not |
| --- | --- |
| Keep every key, in the archive | It grows by up to 1.5 GB a year. A site that derives its keys from the request, and relies on their end as documented, would lose writes in silence. |
| Read the time in a version 7 UUID, and refuse one that is older than the memory | It helps no random key, and a site whose clock is a day behind could write nothing. |

The promise names the day and the 250,000 writes. An attempt that has waited so long in a node is dropped if its client has closed the connection.

**Test.** `TestAHalfClosedWriteReachesANodeLikeAnAbandonedOne` plays both histories through a relay. It and `TestKnownBugAHalfClosedWriteIsRefused` are in `internal/api`. The forgotten key [was fixed later](../old-outcomes.md), against the argument above.

**Cost.** The half-close has no fix, so nothing became slower, and no format changed. A client that shuts its sending side behind a write gets 503, and must keep that side open until the reply. What keeping old keys costs is told [with that fix](../old-outcomes.md).
