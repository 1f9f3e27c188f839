# Telling a queue from a route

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
| A least rate, such as 1,000 a second, below which nothing is dropped | Not built. It would pass the testers' scripts, at 370 a second, and help no busier node. |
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

In twelve hours of modelled jitter, 100 to 1,500 ms wide and beginning with a doubled load, chance drew an even slope three times.

## What no reading can tell

Let other traffic fill a buffer on the node's way, so that every round trip grows evenly by a second. Or let the link narrow, so that the port's own traffic does the same. Until a SYN is refused, the node sends and receives
the same packets at the same times in both. The second stays down for good unless it refuses, so the first must pay for a trial.

That lasts 2 s and the queue's length. `TestAQueueThatRefusingDoesNotMoveLosesNoClient` shows that it costs no client its 10 s. In a wider sweep one run of 270 lost 17 clients, where jitter of 1.5 s followed.
Other traffic that fills and empties a buffer again and again during a surge passes for the port's own, for as long as it does so.

## Wrong guesses

- We expected the gradient to do for the whole control, as in WebRTC. It does not drain a standing queue, so the length still sets the rate.
- We expected loss-based TCP between the nodes to make a short queue harmless. It did up to 200 ms, but the narrow case failed as before.
