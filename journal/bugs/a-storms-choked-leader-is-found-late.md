# A storm's choked leader is found late

**Found by** a developer, in the runs for [a follower that catches up](a-follower-that-catches-up-acknowledges-little.md). It is a regression from 79328b7, and a cost of [the leader's window](../leader-window.md).

**How it showed.** The inbound link of a leader with 3,000 announces a second was cut from 9 to 1.5 Mbit/s. Each figure is one run on four shared cores.

| build | found sick after | shed by a sound node, of 1,000 a second |
| --- | --- | --- |
| 79328b7 | 1.4 and 1.3 s | 218 and 672 |
| now | 2.1 and 1.9 s | 1,109 and 1,375 |
| with the attempt below | 1.3 and 1.4 s | 401 and 1,029 |

**Cause.** A backlog does not count against a leader that has answered two thirds of the best rate in one of the last seconds. Those seconds include the ones before the choke.

**Failed attempt.** We let a backlog count in any case, as it does in 79328b7. The model's tests of leaders and storms all passed.
But when every real link was cut from 18 to 5 or 8 Mbit/s for 10 s, a node was found sick in three of four runs, against one of four with the excuse. Such moves are what the window was built to end, so the change was not kept.

**Open.** The takeover is still well within the promised 10 s. `TestKnownBugAStormsChokedLeaderIsFoundLate` in `internal/cluster/replica` shows it, and the attempt mends that test's case.

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
