# R70, R71, R72 and R76: further attempts at the throttle (open)

**Found by** the testers of earlier throttles. [The deep buffer](a-deep-buffer-drains-slowly.md) and [the design](../shape-and-yield.md) say how they show, and why. None of these attempts was kept.

## R71: a route of over 3 s

A route delivers every handshake, so we tried a delay of 3 s only if under half of the usual ones came through. The modelled clients that were lost fell from 3,869 to none, and **every other test of the throttle passed.**

Real nodes refuted it. Three took 1,200 announces a second from impatient peers, and their links stalled for 10 s. Each cell is one run, and gives the seconds after the stall until five sixths were acknowledged again.

| packets a second, and buffer | during the stall | as it is | with the change |
| --- | --- | --- | --- |
| 6,000 and 28,000 | a 500th | 45 | 50 |
| 7,500 and 35,000 | a 500th | 40 | 35 |
| 6,500 and a million | a tenth | 20 | 20 |
| 9,000 and a million | a 500th | 30 | nothing was acknowledged in the 60 s that were left |

The last buffer loses nothing, so it delivers handshakes as a route does, and two ports engaged only 30 and 39 s later than before. The models have no such link. Shutting a healthy port for 20 s is the smaller harm.

## R72: jitter in a surge

A cell has the runs of 100 that lost a client, and the most that one lost. The first row is from the earlier measurement.

| rule | 740 a second, jitter to 600 ms | 3,000, to 600 ms | 3,000, to 300 ms |
| --- | --- | --- | --- |
| As it is | 7; 1,886 | 13; 41,167 | 32; 13,026 |
| Open the port for 1 s in every 4 while the delay is short | 5; 465 | 6; 5,109 | 27; 3,649 |

That passes the known bug's five seeds, but a full link then does not recover: the deep buffer's model served 22 a second of 3,000.
Never taking fewer than at the start of the trial, for as long as announces succeed, lost 26,060 clients in place of 505.

## R70: a deep buffer

Taking half of the usual rate as soon as a queue is draining and under 2 s served 2,163 a second, against 2,214. Earlier, a rule that knew the true queue gained only a second.
What would help is fewer SYNs, which takes a reset in place of silence. That would lose each `stopped` that now gets through late.
The real runs above, on busy cores, also show that a buffer of 4.7 s can take 45 s.

## R76: collapse in a storm

With the throttle as it is, all four real runs above ended their collapse. Over HTTPS, [the port no longer resets](R74-overloaded-https-port-resets.md) clients that wait, and a full queue drops SYNs as a full link does.

**Behind a proxy** the node cannot keep connections off the link, since the proxy has taken them before it hears of them. So we traced that on three real nodes behind HAProxy.
1,500 peers of one torrent announced every 10 s, and about a second after each failure. They shared one link with the nodes' own traffic, and for 10 s it carried a tenth.
What fills the link afterwards is quick refusals: 260 to 400 a second, beside a usual load of 150, each of which brings its peer back at once.

A node can slow those peers down by holding each refusal for 9 s while its nearest round trip is over 300 ms or it is not ready. Each cell is one run, and gives the acknowledgements a second in each 10 s after the link had widened.

| usual load of the link | as it is | with refusals held |
| --- | --- | --- |
| 67% | 0, 150, 150, 150, 150 | 61, 150, 150, 150, 150 |
| 85% | 0, 150, 105, 117, 147 | 49, 150, 149, 149, 150 |
| 92% | 0, 150, 37, 141, 150 | 49, 150, 150, 145, 130 |

So every collapse ended by itself, and holding ended it sooner. It was not kept, since a node that is cut off meets the same condition, and promise 5 has that node refuse at once so that its clients go to another.

We then built a condition that tells a full link from a cut: the best link's round trips are over 300 ms, and its echoes still come. It held only requests from a listed proxy, and let them go when it ended.

| usual load of the link | as it is | with that condition |
| --- | --- | --- |
| 85% | 0, 150, 150, 150, 137, 149 | 4, 150, 150, 150, 136, 141 |
| 92% | 0, 5, 0, 0, 0, 0 | 44, 126, 148, 149, 149, 149; and 10, 130, 119, 145, 150, 149 |

So at 92% one collapse did not end by itself within 60 s, and with the condition both did. A second run without it hung in the test's own script, and gave no figures.
A node that was cut off refused as before, after 4.0, 2.2 and then 0 s. But one whose own link to the others was choked to 24 kbit/s held its refusals for up to 9 s during the next 16 s, where it had answered at once after 4 s. Its clients should have gone to the two sound nodes.
A node gets the same readings from a link that only it has as from one that all share, and a full link keeps it from asking the others. So this too breaks promise 5, and was not kept. Separate machines were not tried.

**Tests.** The known bugs in `internal/frontend/admit`, of which `TestKnownBugAFullLinkBehindAProxyStaysFull` is new.

**Cost.** None, since nothing was changed.
