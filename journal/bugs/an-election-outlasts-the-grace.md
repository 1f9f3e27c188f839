# At short intervals a failover refuses announces

**Found by** the tester who checked the record of clients' requests, after the fix of [F11](F11-paused-node-submits-old-announces.md).

**How it showed.** At an interval of 6 s, nodes that were well answered 503 after 1 s whenever a leader was paused or cut off. 79328b7 had held those announces.

**Cause.** An announce expires after the grace, which is shorter than an election at intervals under about 15 s.

| option | verdict |
| --- | --- |
| A grace of at least 3 s | At an interval of 6 s that is half of it. Counting would hold back and lose more of the runs that restart. |
| Leave the election out of the age | It helps neither the announces that were in flight, nor those behind a cut link, where the shard goes on serving. |
| **Ask the shard whether the announce was overtaken** | Chosen. Lateness misleads counting in no other way. |

**Fix.** From feature level 3 an expired announce is submitted again, in steps of 0.4 s and for up to 3 s in all, with the greatest age that it can have when stamped. The shard takes it if the member has not been heard on that torrent
within that age, if it has `seq`, or if it is a copy of one that was counted. The history is then that of a client that sent it later. No two clocks are compared.

600 clients that stop and resume went through a pause, an isolation, a kill and a cut link at an interval of 6 s. Before, 75 of 8,600 requests got a 503. Now none did, and every total was exact.

**Cost.** A new command. An announce that may have been overtaken still gets a 503, as does the second of two that a member sends for one torrent in one election. `TestKnownBugTheSecondOfTwoOverdueAnnouncesIsRefused` shows that.
In a later tester's record 52 of 63,403 were still refused, against 656 of 81,638 before. We take them to be these, and have not traced them.
Any is refused at intervals of about a second, or below level 3.
A new leader whose clock is ahead of the old one's makes an overtaking announce look that much older, as it does for the grace.

**Tried for the second of two, and not kept.** The ages cannot order two such announces, since each is overstated by up to 0.5 s. But a shard stamps nothing during an election. So we took an announce without asking, if it was sent
within the log's last gap and that ended less than a grace ago: whatever overtook it did so within the grace. That passed the test. We then played seven histories of two or three announces in each order, 30 runs for each of four kinds of client.

| | runs with a 503 | counted too little | counted too much |
| --- | --- | --- | --- |
| As it is | 112 | 84, if the client never repeats a refused announce | 0 |
| With the gap | 0 | 18, with every announce acknowledged | 1: 400 bytes of 350, for a Transmission that stopped twice |

An election shuffles all that waited for it, which the way to a node seldom does. The attempt trades a refusal that the client can repeat for wrong totals that it cannot see.
It would also miss the announces whose overstated age reaches back before the gap.

[Level 5 refuses none of these](R83-refusals-by-a-healthy-node.md).

**Tests.** `overdue_test.go` in `internal/core/torrent`, and `TestAnAnnounceIsHeldThroughAnElectionThatOutlastsTheGrace` in `internal/frontend`.
