# Refusing a bounded surplus

## Problem

With full cores the plain port [left all its surplus in the kernel](overload-and-cores.md). That kept the rate up, but the kernel drops a `stopped` like any other request, and clients waited for over 10 s at loads that the release had answered.

Nothing can both answer everybody and keep the rate. A refusal has to accept, read, send and close, which is about a third of an acknowledged announce, and more as the rest gets cheaper. So at three times the load that fills the cores, refusals alone fill them.

## Options

With r as that share and k refusals for each acknowledgement, a node serves 1 / (1 + kr) of its most. It answers everybody up to (1 + k) / (1 + kr) times that. The figures are calculated, for r = 0.3.

| option | answers all up to | serves at any load | verdict |
| --- | --- | --- | --- |
| k = 0 | 1.0 | 100% | What we had |
| k = 0.5 | 1.3 | 87% | Its runs were spoilt by the generator. |
| **k = 1** | 1.5 | 77% | Chosen. The ceiling at a p99 of 50 ms lies well under full cores. |
| No bound, as in the release | 3.3 | nothing, from there | No |
| A reset in place of the 503 | about 1.7 at k = 1 | 85% | Not built. It is no answer. |
| A socket filter that lets only final events through | no more, but no `stopped` is lost | 100% | Not built. A dropped request is repeated by its client's kernel for minutes, and arrives with an age that nobody can see. |

A loop that has taken its turn's 256 connections looks at the kernel's queue. If that is over half full, and has been crowded for a second, it takes up to 256 more and marks them as surplus.
The front end parses those, serves a `stopped` or `completed`, and refuses the rest before it looks at the directory. A hiccup thus refuses nobody, since the queue drains by itself.

The second is no longer counted from the last time that the queue was empty. A starved port empties it in bursts and lets it overflow between them, so the shards could have gone without hearing of such an overload.

## Turns

Half of the loops took eight full turns in a row, which held their processors for up to 50 ms. Two live nodes of 2 cores took 60,000 a second, in single runs of 5 s on a shared Xeon.
With one turn at a time p99 was 55 and 80 ms, and with eight it was 93 to 126 in five runs. But one turn [starves the port](overload-and-cores.md#what-failed) beside work that does not yield. So a loop now goes on for as long as it last gave way. That rule was not timed by itself.

## Results

Three nodes of one core ran on a shared Xeon, with 200,000 peers. They passed 25,000 a second at a p99 of 26 ms and failed 32,000 at 66. Each row is one run of 5 s at 50,000 a second, and no total was wrong.

| | acknowledged | their p99, ms | refused | lost |
| --- | --- | --- | --- | --- |
| k = 0 | 247,428 | 1,443 | 0 | 1,712 |
| **k = 1** | 228,210 | 343 | 21,505, with a p99 of 284 ms | 0 |
| That, with a gate that does not shrink | 234,786 | 677 | 15,701 | 0 |

At 75,000 a second, which is 2.3 to 3 times the ceiling, five runs acknowledged 195,000 to 317,000. That is more than the ceiling in each, but background work fell 2 s behind, so a longer run would serve less.
The generator fell behind or ran out of descriptors in all five, so they do not rank the variants.

Later 3a231ac0 and the finished build had one run of 10 s at each rate, on the same nodes. Both passed 25,000 a second, with a p99 of 41 and 45 ms, and no total was wrong. The host took about a fifth of the machine's processor time.

| offered a second | | acknowledged | refused | lost |
| --- | --- | --- | --- | --- |
| 45,000 | before | 428,753 | 21,642 | 0 |
| | now | 403,352 | 46,784 | 0 |
| 75,000 | before | 392,998 | 135,811 | 222,008 |
| | now | 320,032 | 238,497 | 191,425 |

So at three times the ceiling it still served at least 27,000 a second, counting the 1.7 s for which replies came after the run. **The refusals cost 6% and 19% of the acknowledgements,** and at 45,000 the old build's gate had answered everybody too.
The lost ones are probably those for which the generator had no descriptor. No run counted the `stopped` apart, so only the tests show that those get through.

**The gate's shrinking stays.** It cost 3% of the acknowledgements here and halved their wait, and its tests bound that wait. The controller that could go was [the halving of a node's processors](what-https-waits-for.md).

## What is left

Beyond about 1.5 times, connections wait in the kernel as before: `TestKnownBugFullCoresLeavePlainClientsUnanswered`. A front-end node's own port does not refuse a surplus.
