# Telling a queue from a route

[A later design](shape-and-yield.md) adds to this, and mends or narrows its known bugs.

## Problem

The [throttle](throttling-connections.md) must ignore SYNs on a link that the port fills, and none on a route that is only long. Its first two forms went by the length of the delay, and both [shut healthy ports](bugs/throttle-takes-a-route-for-a-queue.md).

## The evidence

We traced the readings of real nodes, ten a second. These are the shortest handshakes, in milliseconds.

| case | readings |
| --- | --- |
| The link carries a tenth | 7, 74, 136, 191, 249, 294, 354, 414, 464, and so on for 9 s |
| A survivor gets the lost leader's peers | 40, 47, 49, 57, 57, 61, 65, 97, 116, 144 |
| A route becomes 2.1 s longer | 20, then none for 2 s, then 2,120 throughout |

A link that is offered more than it carries keeps delivering, and each packet has waited a little longer than the last. A route changes in jumps, with a gap before a longer one. That can be seen without refusing anybody.

| evidence | verdict |
| --- | --- |
| **Even growth of both round trips** | Chosen, over 0.8 s, 1.6 s and 4 s. |
| **The port's traffic is enough to be the cause** | Kept: a surge, or growth so steep that the link must carry far less than it did. |
| **Refusing lowers the delay** | Kept as the way out. As the way in it costs the very clients that it should spare. |
| A least rate below which nothing is dropped | Not alone. A narrow link fills at 400 a second. |
| Repeated SYNs or segments | Not built. A route of over a second has them too. |

## What each step did

| step | lost leader, last 30 s, of 6,000 | in the model of a route |
| --- | --- | --- |
| The second throttle | about 6,000 | Three known bugs |
| A delay counts for 2 s after it last grew evenly | 3,445 | No false alarm from jumps or jitter |
| The same, with Reno between the nodes | 0 | |
| No time limit: count the part of the delay that came in small steps | not run | After one false alarm, jitter kept the port shut for good in 15 to 30 runs of 30. |
| **2 s, and 20 s once the queue has come back as the port opened; a slope over 4 s too** | 5,996 and 5,993 | No false alarm in the tests |

A true queue stands still for seconds while it is being held, so the 2 s kept running out, and each time the port overshot. Opening the port is the one test that harms no client of a route, so it is made once, and its answer is kept.
The run with Reno, at a load average of 240, showed a queue that grew by 5 ms a reading. Noise hid that for 8 s, which is why there is a slope over 4 s. The squeeze ends at 5,979, and is back 5 to 10 s after the links are.

## Where the shape was not enough

The first build went by the shape alone, and later runs showed what that misses.

| what showed | change |
| --- | --- |
| On a link that stayed narrow, all three ports drained their queues, saw 2 s without growth, took that for a false alarm and let go. | A queue that has gone is trusted for 6 s more. Opening the port wide at that point was tried, and the overshoot cost a lost leader its recovery. |
| On a machine with a load average of 150 to 250, four lost leaders of five ended near 0, where the second throttle passed its one run. The nodes stalled for 0.2 s at a time, so no slope was even until SYNs alone filled the link. | Slopes over 1.6 s count too, and two uneven steps in a tall one. That was not enough. From 2,200 connections a second, a surge needs no slope. |
| A tester stalled a link for 10 s. Nothing is delivered while such a buffer fills, and it then stood at 4.6 s for good. | A delay of 3 s is tried once, whatever its shape. |
| The same tester let a route swell to 1.5 s and ebb every 10 s. Up to 1,514 of 22,000 clients had no answer in time. | Gentle growth without a surge counted from 1 s, and no longer does. |

At full length that build's lost leader ends at 5,920 and its squeeze at 5,978, at a load average of about 200. Three shorter runs of the lost leader passed too.

A check of the tests then showed what that rule cost: a hiccup in a heavy surge, followed by jitter of only 0 to 120 ms, kept the port throttled for 42 s and lost 56,024 clients in the model.

| option | result |
| --- | --- |
| End every trial 3 s after the queue has gone, unless a slope comes | The model lost nearly nobody. The lost leader collapsed in two runs of two. |
| **Take a heavy surge's queue only while it is young**: 300 ms to the nearest node, and under 270 ms to the clients for the last 5 s | Chosen. A route adds the same to both at once, and none of the modelled hiccups engages. Without BBR a queue also adds about the same to both, so there it needs a slope. The lost leader passed two runs of two and the squeeze its one, at a load average of 60 to 140. |

So the size of the node's own traffic is evidence after all. Below 3 s of delay, no modelled jump or stall costs a SYN. Wide jitter still can by chance:
of 1,000 modelled minutes that each began with a doubled load, about 10 drew a slope.

## HTTPS

1,200 handshakes a second, each tried six times, met links of 4 Mbit/s for 15 s and then of 20. The ports engaged at once, and about 1,100 a second were acknowledged afterwards, but attempts still failed 35 s later.
At 900 a second, 2 Mbit/s and 12, the rate was back 20 s after the links, where 79328b7 stayed at 0. There the 100 connections a second that are always taken are more than the narrow link carries, so the ports gave up once and engaged again.
Each is one run of the first build on five busy cores, and both fail the bound of 10 s. A run of the final build failed after 24 s, but it was short of processor time before the fault, and shows little.

## What no reading can tell

Let other traffic fill a buffer on the node's way, so that every round trip grows evenly by a second. Or let the link narrow, so that the port's own traffic does the same. Until a SYN is refused, the node sends and receives
the same packets at the same times in both. The second stays down for good unless it refuses, so the first must pay for a trial.

That lasts 2 s and the queue's length. `TestAQueueThatRefusingDoesNotMoveLosesNoClient` shows that it costs no client its 10 s. But a dip in jitter looks like the effect of refusing, and the trial then lasts up to 37 s, which cost up to 55,000 clients at 3,000 a second:
`TestKnownBugJitterAfterAFalseAlarmInASurgeLosesClients`. An earlier build, which ended every such trial after 2 s, lost no client there, and lost the storm on a busy machine instead.

The buffer that a stall leaves full and a route that has become as long also give the same readings: `TestKnownBugARouteOfOverThreeSecondsLosesItsFirstClients`.
Below 3 s we take it for a route, so a buffer of 1 to 3 s that fills gently or in a stall, without a surge, is not drained, as in 79328b7. The second throttle did drain it.

## Wrong guesses

- We expected the gradient to do for the whole control, as in WebRTC. It does not drain a standing queue, so the length still sets the rate.
- We expected loss-based TCP between the nodes to make a short queue harmless. It did up to 200 ms, but the narrow case failed as before.
