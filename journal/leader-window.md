# A window for each leader

[A later design](admission.md) replaced much of this, and renamed the tests.

## Problem

A storm of 9,000 announces a second takes 36 of the 40 Mbit/s on its leader's link. After the links had carried 10 Mbit/s for 15 s, the cluster [stayed at about 5,000](throttling-connections.md#what-is-left).
The script asks that under 5% of attempts fail from 10 s after the links have widened.

## What happened

We logged each link's bytes and the nodes' events. The leader's link was full while few announces were acknowledged, and the storm moved to another node every 2 to 6 s.
A leader at nine tenths of its link has a queue, so it is found sick. Its successor gets everything that has waited at once, answers it too late, and is found sick in turn.
Even the control, without any narrowing, went that way after 47 s in its one run.

## Options

Each row is one or two runs on five cores of a busy machine, where the script asks for six free ones. Under the plain load they were 12 to 30% idle, and under the retries below 10%.

| step | acknowledged a second in the last 30 s | verdict |
| --- | --- | --- |
| As it was | about 5,000 | |
| Reno between the nodes | about 5,000 | Not kept. |
| Ten peers in a reply while the cluster is behind | about 4,000 | Not kept. The bytes are entries and TCP's own packets. These lists were short already. |
| A window that halves for a queue | about 7,000 | The shards went on moving. |
| The same, and nobody is ever found sick | 9,000 | **Passed.** It only showed the cause. |
| A fixed window of 1,024, which excuses stalls | about 8,000 | The leaders were found slow for their delay, and moved. |
| **The halving window, which excuses a leader that keeps up its rate** | 7,500 to 9,000 | Kept. Eight runs, and none passed. |

The last row's runs were with throttles that were still changing. In none did the storm move between 5 and 40 s after the widening. One was within the bound after 9 s, until a leader was found sick at 41 s, when its
window had ended. The window now lasts a minute. One was well after 19 s. In the last two, with the final code, about 9,000 were acknowledged from 4 s on, and 0 to 4,000 attempts failed in a second, to the end.

## The design

A node bounds the announces that it has under way to a leader once that leader's echoes keep coming 150 ms late. The bound halves once in a round trip, to 512 at least, and grows while it is too small and the link is prompt.
A new leader inherits it. What has waited a second gives way to what has not. Without that the oldest always go first, and all are answered too late, which is why an earlier bound of 1,024 acknowledged nothing.

The window hides the queue by which a narrow link used to be found. So a leader that keeps announces waiting for 3 s is slow, unless it answers two thirds of the best rate that any leader has lately kept up.
One that does is also excused for stalls, and for a delay of under 150 ms. That ends after 20 s of being behind, since its link may have been narrow from the start.

## Cost

- A leader whose link alone was too narrow kept its storm, until [that was mended](bugs/a-narrow-leader-keeps-its-storm.md).
- For a minute after such a queue, stalls of a busy leader's link do not make it sick. Pauses of its process, loss and starvation still do.
- With pauses at 12,000 announces a second the running nodes refused 3,949, and 4,195 without the window. The lost leader ends at 5,726 of 6,000 after 85 s, and at 5,620 and 5,937 without. Nothing was run on separate machines.

## A queue of seconds that is not ours

`TestKnownBugAQueueOfSecondsLeavesNoLeader` delays every frame. Heartbeats still come evenly then, and only the election fails: votes come after the next campaign, and a new leader steps down before its first answers.
We let a campaign wait for one and a half measured round trips, and slowed a new leader's ticks for as long.

| round trip | refused of 500, as it is | with that |
| --- | --- | --- |
| 0.6 s | 0 | 0 |
| 1 s | 452 | 0 |
| 1.4 s | 451 | 0 |
| 1.8 s | 500 | 500 |
| 3 s, as in the test | 500 | 500 |

It was not kept. It does nothing for the test, and was not tried with the fault simulator or behind a real queue. At 3 s a forwarded announce needs 6 s, and a shard is promised to be tried for 4 s at most.
