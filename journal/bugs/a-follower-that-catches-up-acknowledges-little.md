# A follower that catches up on a narrow link acknowledges little

**Found by** a developer, in one run with a token bucket, and then repeated. Release 79328b7 has it too, but mostly recovers sooner, so this is partly a regression.

**How it showed.** One node's inbound link carried about a fifth of its bandwidth for 15 s. The node was found sick and failed `/readyz`, and the load went on sending it its share.
The table has the percentage of that share which it acknowledged in the 30 s after the link had widened. Each figure is one run on four shared cores. The other two nodes acknowledged 98% or more of theirs in that time.

| announces a second, the link and its buffer | 79328b7 | now |
| --- | --- | --- |
| 1,500, 4.5 Mbit/s, 0.4 s | 46 | 43 |
| 1,500, 3.5 Mbit/s, 0.4 s | 32 | 21 |
| 6,000, 16 Mbit/s, 0.4 s | 57, 20 | 7 |
| 6,000 through two nodes, 16 Mbit/s, 1.5 s | 10 | 14 |
| 3,000, 9 Mbit/s, 2 s, on the node that led | 43, 42, 37 | 21, 26, 23 |

**Cause.** The leader sends the node all that it has missed, as fast as its link takes it. The answers to its announces wait behind that, and most end as `unavailable`. The model shows this with or without the leader's window.
Why it is worse than in 79328b7 is not settled. The window and the announce port's throttle are both new, and the throttle did engage, but taking out either or both did not bring the old figures back.

**Failed attempts.** None was kept.

| attempt | the last row | the third row |
| --- | --- | --- |
| A node that has withdrawn ignores its window, while the leader has a prompt link to another | 23, 33 | 14, 15. On full cores it was 20 and 12, and the other nodes fell to 91-96. |
| The port never throttles | 30 | |
| Both | 20 | |
| A leader withholds entries from a sick follower whenever that link is not prompt | 28, 28 | |

**Open.** No announce is lost, and a load balancer that follows `/readyz` avoids the node. `TestKnownBugAFollowerThatCatchesUpOnANarrowLinkAcknowledgesLittle` in `internal/cluster/replica` shows the slow recovery, but not the difference between the releases.

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
