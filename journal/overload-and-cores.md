# Overload when the cores are full

**Superseded in part:** the port now [refuses a bounded surplus](bounded-surplus.md), and leaves only the rest in the kernel.

## Problem

Two live nodes of 2 cores acknowledged 24,000 announces a second, but only 16,000 when offered 30,000 with retries.

A refusal has to accept, read, send and close, which is about 45% of an acknowledged announce. A node that answers everybody therefore serves (1 − 0.45 × load) / 0.55 of its most, with the load as a multiple of that most.
That is 59% at 1.5 times, and nothing at 2.2 times. No gate can mend it, since the cost comes before the gate.

## Options

| option | served at three times the load | who waits | verdict |
| --- | --- | --- | --- |
| Accept all, and refuse the surplus | falls as above | nobody, until the port alone fills the cores | What we had |
| The same, with the port held to half of the cores | about 85%, calculated | all, from 1.2 times | The bound that remains, for when the gate sheds |
| Refuse one for each four that are served | 90%, calculated | all, from 1.12 times | Not built. It is one more controller, for a narrow band. |
| **The port gives way to what it has begun, and the surplus stays in the kernel** | all | the surplus | Chosen |

A [loop](port-loops.md) naps in Go's poller, so the work that its last turns began goes first. The kernel's queue fills, further SYNs go unanswered, and their clients' kernels repeat them.

The price is that a `stopped` has no precedence there, and libtorrent gives one up after 5 s. That now begins at about the rate at which the old port, too, ran out of time to refuse.
The port reports a backlog that has lasted a second, so the shards learn of the overload as they do of refusals.

## Results

Two live nodes of one core each ran on a shared Xeon, with 100,000 peers and a new connection for each announce. These are single runs of 5 s, and no total was wrong.

| offered a second | 14,000 | 20,000 | 30,000 | 42,000 |
| --- | --- | --- | --- | --- |
| Acknowledged | all | all | 144,150 | 180,722 |
| Their p99, ms | 52 | 76 | 3,351 | 2,578 |
| Refused; failed at the generator | none | none | 0; 5,385 | 10,910; 18,420 |

So the ceiling was about 14,000, and three times that got more than twice as many through. The counts include those that were answered in the seconds after a run. The generator could hold only 20,000 connections, which probably explains the failures, and it did not repeat refusals.

Two live nodes of 2 cores were offered 48,000 a second for 5 s, in three alternating runs. They acknowledged 164,000, 187,000 and 174,000 at 521483f7, with 102 to 115 µs each, and 234,000, 231,000 and 225,000 now, with 73 to 86.
The old build refused the rest. The new one refused none, and 2 to 7% failed at the generator. That has the whole day's changes in it, and the machine was contended.

## Each controller, switched off

| controller | case | on | off | verdict |
| --- | --- | --- | --- | --- |
| The leader's window, `lane.Window` | Followers overrun a leader's full link, in its deterministic test | passes | 0 of 60,000 acknowledged | Keep |
| The lane for catching up, `lane.Budget` | A follower's link is narrow, likewise | 11,400 to 11,775 of 15,000 | 7,200 to 8,475, and recovery 5 s later | Keep |
| A sick node's throttle | A burst of 4,096, likewise | under half go ahead of the leader's own | all do | Keep. It [once took p99 from 81 ms to 29](sick-nodes.md). |
| The TLS queue's newest first | 5,500 handshakes a second for 5 s, on cores that take 4,300 | median 48 ms; 4% refused as too old | median 573 ms, and growing | Keep |
| The gate | A storm of 70,000 a second for 8 s over kept connections, on two nodes of 2 cores | 471,000 acknowledged | 508,000 | See below |
| Only its shrinking | The same | 471,000 | 508,000 | See below |
| The throttle for full links, and `yield` | | | Not measured here | |
| The memory budget's admission | | | Not measured | It is what keeps a node [under a hard limit](memory-budget.md). |

The gate's runs and the TLS queue's were single ones on a shared machine. Turning the first three off together changed nothing with full cores.

**The gate gains nothing when the cores are full,** and its shrinking may cost 7%. It stays for what these runs do not have: a shard that is stuck, and a full link, where the window and the throttle rely on it to shed.
Whether the shrinking can go needs the runs on a full link again. So no controller was deleted.

## What failed

- **Giving way after every turn of 256 connections.** On nodes of one core that also ran work outside the lane, the port got a turn every 20 ms or more. The first half of the loops now take up to eight in a row.
  On nodes of two cores the two did not differ: 210,000 to 229,000 acknowledged against 225,000 to 234,000.
- **Three clusters side by side on one quiet machine.** Its host gave it about 13 of 32 cores, and the generators fell seconds behind. Only the counts of those runs mean anything.
