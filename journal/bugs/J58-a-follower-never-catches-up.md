# J58. A follower that was briefly away never catches up over slow links

**Found by** the tester of large state.

**How it showed.** With six nodes on links of 100 Mbit/s and a backlog of 100 MiB, the follower stored nothing, and logged that each node had stopped answering.

**Cause.** A node fetched the backlog of the shards that it lacks before its first byte, and the follower waits 3.2 s for that.

**Fix.** From feature level 7 the follower asks for padding. The node sends it each second while entries keep arriving, so one that is stuck is still given up as soon. If the padding cannot be sent, the transfers end.

Pages were the other remedy. Any size of page has a link that is too slow for it, and a segment of cut excerpts confirms no moment.

**Cost.** None while a reply takes under a second.

**Tests.** `TestAFollowerHearsFromItsNodeWhileEntriesArriveThere` in `api`.
