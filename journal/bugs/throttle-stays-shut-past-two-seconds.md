# The throttle stays shut while a round trip is over 2 s

**Found by** a tester of the changed throttle, before it was released.

**How it showed.** A node that lost its peers and got their clients, one in ten of them near, left up to 73% without an answer in 10 s, in four runs of eleven.
On a route that was 2.1 s longer, 78% had none for as long as that lasted. 79328b7 answers all in both.

**Cause.** No check puts up with a round trip over 2 s. On the lone node the clients' round trip alone then decides, and each reading without a near client looks like a queue.

**Fix.** A backstop. While a round trip is over 2 s and the clients' has stayed within 0.8 s for 4 s, nothing is dropped. If the clients' own is over 2 s, that takes 10 s.
Dropping resumes when it moves, so a full buffer is drained once its link has widened.

| case | result |
| --- | --- |
| Route of 2.1 s | 1,494 of 13,121 were late, all from the first 10 s, where 10,152 were before. One run. |
| The same with 3 s in place of 10 | 134 were late. Not kept: `TestAFullBufferOfSecondsIsNotPutUpWith` gives nearly the same readings, and needs a shut port for 10 s. |
| Lone node, in the model | 0 runs of 80 stay shut, where 3 did. |
| Lone node, up to three clusters at once | Seven runs of seven passed. So did most before, and in the one traced run that engaged, a check let go first. |
| Lone node, eight clusters at once on six cores | Four of eight failed, with 12 to 31% late. The rig was short of processor time, which may have made the delay swing. That was not shown. |
| Lost leader | 6,002 of 6,000, and 4,573 and 5,513 beside three other clusters. The first run, also beside three, **failed** at 1,197. It was not traced, and the former build was not run under that load. |
| Squeeze | 5,959, and the backstop never fired. |

The backstop first took 3 s. In the traced lost leader a standstill reached 1.9 s, so it became 4 s, which is still short of a client's SYN at 7 s. Of the lost leader's runs only the last has that, and the squeeze has not.

**Cost.** A buffer that stays full at over 2 s for 10 s is not drained until its delay changes by 0.8 s. On such a route the log goes on saying that the link is full.

**What followed.** This left false alarms, so [it was replaced](throttle-takes-a-route-for-a-queue.md), and its tests with it.
