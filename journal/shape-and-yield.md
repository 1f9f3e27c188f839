# Throttling by shape and yield

## Problem

[The throttle by shape](queue-or-route.md), which 2b0a0042 has, often failed a lost leader. [The throttle by yield](admission.md) passed that, and a tester showed that it shut healthy ports on long routes.
Its route tests had assumed that every announce succeeds. A known bug's bound had also been raised from 4,000 to 66,000, which the rule on fault tests forbids.

We first put the throttle by shape behind the real gate. It does not read the yield, so its results on routes stood, and the regression was real.
We then traced its lost leader. It engaged 11 to 25 s after the loss, in one trace at a delay of 2.7 s. The slope was uneven, and the surge stayed under its fixed 2,200 a second.
So the gain of the throttle by yield came from engaging early, and not from how it set the rate.

## Options

| option | verdict |
| --- | --- |
| Yield alone | Withdrawn, and kept on `alternative/throttle-by-yield`. A long route makes the gate shed too, so failing announces do not show whose delay it is. |
| The rate by yield, with the shape as the way in and out | Not built. It needs all of the old evidence, and the traces showed no fault in the old rate. |
| **The rate by delay, with the yield as more evidence** | Chosen. It is the largest of the three, so the wish for a simpler throttle is not met. |

## What each change gained

The changes were made in this order, and the last together with the first two repairs under "What failed". Jitter counts the clients that were not connected within 10 s, in the worst run of its known bug.

| change | case | before | after |
| --- | --- | --- | --- |
| Engage when announces fail behind a queue that crept up in a surge | Lost leader, acknowledged a second | 95, 0, 2,390 | 2,396 |
| Engage when only a trickle of handshakes comes through | A full buffer of under 3 s | not drained | drained |
| Put up with 200 ms that announces get through, once refusing half has not removed it | Jitter of up to 120 ms | 37,646 | 0 |
| Stop trusting a delay that steps up from one level to another | Jitter of up to 600 ms | 50,335 | 10,385 |
| End the trial at such a step | The same | 10,385 | 505 |

In 16 traces of real nodes on full links, the delay never doubled in such a step while SYNs were being dropped.

## Results

| case | by shape | by yield | both |
| --- | --- | --- | --- |
| Model, clients lost: jitter after a false alarm | 54,857 | 15,107 | 505 |
| Model, clients lost: routes of 3 and 4 s | 3,869 | 64,733 | 3,869 |
| Model, clients lost: a stall and a longer route | 0 | 1,635 | 0 |
| Model: share of an open port's acknowledgements, on the worst of 48 routes | 0.33 | about a third | 0.90 |
| Real lost leader, acknowledged a second of 2,400 | 95, 0, 2,390 | 1,956, 2,380, 2,055, 2,413 | 2,396, 2,391, 2,394 |
| Real squeeze, the same | 2,388 | 2,392, 2,396 | 2,394 |
| Real HTTPS, acknowledged a second of 500 | 202 | 387 | 518 |

The lost leader and the squeeze use [the same rig](admission.md#the-rig), and their first two columns are its earlier runs. Two shorter runs of the throttle by shape ended at 479 and 1,727.
In the last column only the third lost leader and HTTPS ran the final build.
Its runs had no second rig on their cores, and most of the others did. So the throttle by shape and the final build then lost a leader side by side, and ended at 2,405 and 2,390.

For HTTPS the links had 1.1 Mbit/s for 15 s and then 7, and the cell is the mean of the next 35 s. Each is one run on three busy cores, and in all three the slowest announces still took about 10 s at the end.
At 900 a second the cores were overloaded before the fault. The throttle by shape then gave 610, and the final build, which ran beside a compiler, gave 273.

Three real nodes at 1,500 announces a second also met a stall of 4 s, a route of 300 ms, and later one of 4 s, once with 2b0a0042 and once with the final build.
Both dropped SYNs only on the last route, and acknowledged 43,367 and 44,006 in all. In both the nodes stayed unready through the 12 s of the 300 ms route, which we did not trace.

We also drew 300 routes at random, with surges, lulls, stalls, slopes and jitter. The throttle by shape lost 350,940 clients, and the final one 213,366.
It was better on nine routes and worse on two, which lost 63 against 46 and 9,617 against 1,438. Both are jitter after a slope in a surge, so that known bug is narrowed and not mended.

## What failed

- A queue at first counted as creeping from 10 ms. A cut-off node with few near clients then lost up to 50,896 of them. The nearest client must now be later than its usual spread.
- A trickle was at first measured against the usual rate, so a longer route just after a storm cost SYNs. It is now measured against the rate just before the delay.
- Putting up with 400 or 600 ms kept some trials going for the whole minute. Not lowering the rate while announces succeed lost up to 62,012 clients.
- The model's results changed from run to run, because the gate seeds its hash at random. The model now has one announce for each bucket.

## Jitter, over more seeds

The known bug's test draws five seeds, of which one loses clients. We tried three more ways to end a trial, each on 100 seeds. A cell has the runs that lost a client, and the most that one lost.

| rule | 740 a second, jitter to 600 ms | 3,000, to 600 ms | 3,000, to 300 ms |
| --- | --- | --- | --- |
| As it is | 7; 1,886 | 13; 41,167 | 32; 13,026 |
| The shortest delay so far also counts while the port is only nearly closed | 6; 1,886 | 8; 41,167 | 32; 13,026 |
| End it if the delay rises again by 100 ms while three quarters are refused and announces succeed | 5; 1,886 | 3; 5,397 | 32; 13,026 |
| End it once three quarters have been refused for 4 s and announces succeed | 7; 1,886 | 6; 16,909 | 32; 13,026 |

Each of the three passes the test's five seeds, and none mends the fault. None was taken, since earlier rules that ended a trial sooner cost real nodes their recovery from a lost leader, and these were not run on real links.

## Not done

A route of 3 s or more is still tried once, since it gives the readings of the buffer that a stall leaves. The rig's full size and separate machines were not measured.
