# A leader with a narrow link kept its storm

**Found by** the developer of [the leader's window](../leader-window.md), in its model, as a delay of up to 30 s. On a real link it had no end.

**How it showed.** Three nodes ran in network namespaces, with a token bucket on the leader's link. The storm came through the two followers, on kept connections. Each cell is one run on three shared cores.

| announces a second, and the link | 79328b7 | with the window | now |
| --- | --- | --- | --- |
| 12,000 and 22 Mbit/s, from the start | moved after 11 s | not in 35 s, with over a third shed | 5 s |
| The same, from the tenth second | | not in 25 s | 5 s |
| 3,000 and 8 Mbit/s, from the start | | 19 s | 7 s |
| 3,000 and 16 Mbit/s on every link, which is nine tenths full | | | no move and no failure in 40 s |

The last column was measured before two small changes, which cover busy leaders and those without a window. Its first row was repeated after them.
K42's script passes on the final code, with 5,974 of 6,000 after a lost leader and 6,005 after a squeeze.
After those nearly full links had carried a quarter for 15 s, no build recovered within 35 s. The last 30 s acknowledged about 600 a second with 79328b7, 2,100 and 2,900 with the window, and 1,900 now.

**Cause.** A leader was excused while it answered two thirds of the best rate of late, and a storm's first leader sets that rate itself. The excuse was to end after 20 s in which announces waited a second for the window.
But the front end sheds at little more than the window's size, so none waited that long. The model had no front end.

**Fix.** A link stays full if 512 announces are under way for 3 s, and its mean round trip is 40 ms more than twice what it was before. Such a leader is slow, and has the excuse only if another link was full in the last 2 minutes.
A leader that uses half its cores is left to the other symptoms, since its queue may be for them.

The fastest round trip of a second was tried first. Batches pass in bursts, so it swung between 20 and 80 ms. Asking for a window was tried too, and one follower of two never had one.

**Cost.** A storm that fills every link alike moves once before that is known, comes back after the probation, and is tried again 2 minutes later. In 400 s of the model that made 10 elections. Before it made 141, since the excuse ended with the window.
A narrow leader can still keep a storm for 2 minutes after another node's link was full, if it answers two thirds of the best rate. `TestKnownBugANarrowLeaderKeepsItsStormAfterAnotherLinkWasFull` shows that, with 69% acknowledged.

**An attempt at that,** in the model only. A link's having been full was forgotten once another leader answered a quarter more without a queue. The known bug's test then acknowledged 119,790 of 120,000.
Ten runs of 200 s, in which all links were full or changed together, had the same moves and acknowledgements as without it.
But when the storm also came through the first narrow leader, 95,220 of 120,000 were acknowledged with the change and without it. A node keeps no such rate for its own link, and two nodes must find a leader slow. It was not kept.

**Tests.** `TestANarrowLeaderGivesWayWhileTheFrontEndsShed`, `TestALeaderWhoseLinkAloneIsNarrowGivesWay` and `TestAStormThatFillsEveryLinkDoesNotKeepMoving` in `internal/cluster/replica`.

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
