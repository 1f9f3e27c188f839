# What an HTTPS announce waits for

This supersedes the halving of a node's processors in [tls-process.md](tls-process.md).

## Problem

Three nodes of 2 cores had a p99 of 58 to 122 ms at 8,000 full handshakes a second, with a quarter of their CPU idle. Past their ceiling they refused announces that the release had acknowledged. The target is 12,000 a second at 50 ms.

## Where the time went

A [patch](patches/https-stages-and-switches.patch) timed each stage in the TLS process, and has a switch for every variant below. It applies to 5274b81c. These are two live nodes of a shared Xeon at 5,400 a second, before any window was due.

| stage | median, ms | p99 |
| --- | --- | --- |
| In the queue for a handshake | 0.9 | 14.5 |
| From the hello to the request | 2.0 | 7.8 |
| Until its batch left for the node | 3.8 | 13.3 |
| In the node and the cluster | 13.3 | 26.4 |
| Until the reply was sent | 0.9 | 5.4 |

Later the cluster's p99 rose to between 50 and 100. A trace showed the node on one processor, as it chose to be beside a busy child, and three things that held that for 8 to 19 ms at a time.
They were collections every 3 s, late jobs of the lane, and **the count of cases for `/metrics`**. Each scrape decoded the whole account of every member with a concern, outside the lane.
That was 56% of the garbage of the directory's leader at 6,000 a second. The benchmark scrapes every second, so a real site would have met it less often.

## What was changed

| change | gain by itself | cost |
| --- | --- | --- |
| Shards list concerned members as summaries (level 6), and a count of 1,000 cases or more stands for a minute. | Not timed apart | That metric is up to a minute old. |
| Turns of 1 ms and a batch every 2 ms, where they were 2 and 4 | The four stages' medians add up to 4.2 and 5.2 ms, against 8.1 and 12.9, in two alternations with AWS-LC on the Xeon. | None that showed: 445 and 464 µs against 451 and 470 |
| The node keeps all its processors. | See below. | 3% more CPU |
| The kernel is asked for a request's age only if that can be 100 ms. | 1% of the process, by its profile | |
| A late connection goes first while all can still be saved. | See below. | |

Three nodes of 2 cores ran on an otherwise idle EPYC machine, with 500,000 peers, 15 s windows and their files in memory. Both libraries ran side by side, and the two variants took turns. Each cell has the p99 in ms of three runs of 8 s.
The clusters were under a minute old, so few windows fell due, and a time limit cut the check of totals off. The host was slightly contended in the first run of the first column.

| a second | on half of the processors | **on all** | µs, half and all |
| --- | --- | --- | --- |
| `crypto/tls`, 8,000 | 109, 40, 30 | 35, 35, 29 | 511 to 558; 503 to 534 |
| `crypto/tls`, 9,000 | 102, 40, 32 | 44, 40, 35 | 453 to 515; 499 to 533 |
| AWS-LC 5.9, 10,500 | 102, 33, 41 | 33, 35, 29 | 395 to 431; 382 to 412 |
| AWS-LC 5.9, 12,000 | 103, 43, 42 | 41, 43, 37 | 343 to 394; 387 to 411 |
| Member reads, over all those | 7 to 131 | 6 to 16 | |

So **the build with AWS-LC met the target's rate in these short runs, and the default build did not.** Runs with 2 million peers on an aged cluster are still to be made.

## The floor

`crypto/tls` is 81% of the TLS process, with the system calls that it makes. X25519 alone is 40%, half of it for making a key, which Go does without a table. The loops, the relay, the scheduler and the collector are under 10%.
On a contended EPYC host the default build took 508 to 528 µs when it was offered 12,000 a second, which is more than the six cores have. No order of service mends that.

## Refusals past the ceiling

In a run on the Xeon their p99 was 6.5 s, like that of the queue for handshakes, while the cluster answered within 66 ms. So they had outwaited the grace, which is 5 s in the benchmark. The queue served the newest first, so even a shortage of 5% left its oldest there for as long as it lasted. They then got a whole handshake, and a 503.
The release has the same queue, and probably escaped only because it took a tenth less CPU in those runs. That difference was not traced.

Now a connection that has used two fifths of its patience goes first, where the patience is the grace or libtorrent's 5 s for a `stopped`. Once the oldest has used four fifths, the shortage is a lasting one, and the newest go first again.
With full cores at 12,000 a second and a grace of 1.7 s, two runs of 9 s acknowledged everything, with a median of 0.8 s.

## What failed

These ran at 10,000 a second on the contended host, where the cores were 89% busy. Each cell has two or three runs, and the unchanged build had a p99 of 715 and 256 ms.

| variant | p99, ms | verdict |
| --- | --- | --- |
| A longer kernel slice for the child, so that the node preempts it | 700, 258 | No. On the Xeon it took a quarter off the node's wait for a core, and did not move p99. |
| That, at a niceness of 19 | 768, 806, 719 | No. The cluster's median falls by 5 ms, and the queue's rises by 10. |
| Background work does not stand back for delayed handshakes | 715, 693, 164 | Nothing shows either way. |
| It stands back only from a delay of 12 ms | 410, 600, 90 | Likewise |
| `SCHED_IDLE`, or `sched_yield` after each handshake, once each on the Xeon | 529; 215, against 64 to 142 | No |
| A beat of at most 8 ms, on the idle host | Medians fell by 2 to 5 ms | Not taken. It costs 2 to 10% more CPU, and p99 did not fall. |

Two ideas were only costed. The library has no means of making keys ahead. Asking each client for P-256 would save about a tenth of the process, for one more round trip.

## Wrong guesses

- **That the kernel's scheduling made the tail.** Each process did wait for a core half as long as it ran, but no priority helped. Above about 85% the cores were simply short, and below it the node held itself up.
- **That halving saved a quarter of the node's time,** as it had before the lane. Background work now wakes fewer threads.
