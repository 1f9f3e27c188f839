# Fifteen nodes, and where their tail comes from

## Problem

Throughput grew linearly from 3 to 15 nodes, but on 15 the p99 was 80 ms at 3,000 announces a second for each node and 366 ms at
13,400. Nobody knew why.

Unless stated, figures are from 15 virtual machines of 4 cores (EPYC, family 26) with 20 million peers and 60 torrent shards, and 15
generators of 3 cores. A rate is one node's. A p99 is the median generator's over one run of 8 to 30 s, so differences under 10 ms
mean nothing. These trials ran without `compact_history`. [The earlier measurements](earlier-measurements.md) have the final figures, which are over all generators.

## The floor

A bare handler on the same machines had a p99 of 6 ms at 3,000 a second, 25 ms at 13,400 and 90 ms at 18,000. Their network is a
tunnel in user space. At 13,400 it takes about 1.6 of a node's 4 cores, and its one thread is busy for 70 to 80% of the time. An announce
crosses it four times to a bare handler, and eight times to us.

The hosts are shared too. In most runs some machine lost a whole core to its neighbours, and which one changed by the minute. On one
set of machines the bare handler's p99 was 18 ms for the median generator, and **52 and 57 ms over all of them**. We had been quoting the
median, which hides this. `benchmarks/merge` now adds the generators' histograms up.

## The trace

A throwaway build timed every stage on every node, by the second. Each cell is p50 and p99 in ms, as the top of a histogram bucket. This
is `d12384b` with 15 s windows.

| stage | 3,000 a second | 13,400 a second |
| --- | --- | --- |
| Waiting to be forwarded | 0.5, 3 | 3, 15 |
| Waiting to be proposed | 1, 4 | 2, 11 |
| Proposed until committed | 4, 25 | 15, 150 |
| (the sync within that) | 0.5, 4 | 1, 11 |
| Committed until applied | 0.5, 25 | 2, 100 |
| One frame from node to node, beyond the quickest seen | 2, 15 | 8, 70 |
| By how much a 10 ms sleep overran | 0.25, 11 | 0.5, 20 |
| All, at the front end | 11, 100 | 50, 500 |

No stage was slow by itself. Each waited for a core or for the tunnel, and our threads spent longer in the kernel's run queue than
running (46 s against 36 s) while a quarter of the machine was idle. Then, second by second, the cluster's p99 followed its
**one worst node**, which was nearly always collecting garbage, writing a snapshot or losing time to the host.

That is why the tail grew with the cluster. An announce needs its front end and its leader, so one node in fifteen touches 13% of them, and
p99 is lost if any node is stalled for 8% of the time. Fifteen nodes that each collect for 150 ms in 10 s are far past that.

## What we tried

At 13,400 a second with default windows, unless stated. The variants of one row ran in turn on one loaded cluster.

| change | result | verdict |
| --- | --- | --- |
| Return replies on the pacer's beat, not after each entry | 9,700 frames a second from a node became 5,100; p99 68 to 51 ms | Kept |
| Time between beats | 2 ms: 64. 4 ms: 51. 6 ms: 50 to 53. 10 ms: 48. On busier hosts 4 ms gave 100 to 158, and 6 or 8 ms 83 to 124 | Half a millisecond for each peer, from 4 to 8 ms |
| 8 ms for three nodes too (`7a48b1c`) | On one quiet machine at 100,000 a second in all: 56 to 61 µs each against 61 to 72, but p99 29 to 31 ms against 15 to 21 | Rejected |
| Long beats even at low rates (`8ef981e`) | At 6,000: p50 4 ms worse, p99 the same | Rejected |
| Hold reads and the pipeline's calls for the beat too | A quarter fewer frames; p99 64 against 51 ms, and with 15 s windows no change | Rejected |
| Let the reply acknowledge the request (`TCP_QUICKACK` off) | 7 packets a connection, not 8 | Kept |
| Let a large heap gather garbage of most of its size, not a fifth | p99 51 to 59 ms in three runs, against 66 to 78 in the three before; about 1 GiB more | Kept, above 640 MiB of live heap |
| Reuse the buffers of frames, batches and replies | They were a fifth of all garbage | Kept |
| Index the directory by row number, not with maps | 145 MB for 600 (computed) | Kept |
| Read a page's priors from all member shards at once | Before, windows waited up to 10.9 s on 15 round trips a page | Kept |
| 2 or 8 Go processors; pinning to 2 or 3 cores; `nice`; `SCHED_BATCH` | 124 to 262 ms, against 107 and 123 without | Rejected |
| A kernel time slice of 0.3 ms for our threads | 131 against 177 ms in one noisy run | Not followed up |
| Choosing placement so that a node has few Raft partners | not built | Most frames are forwarded announces, which go to everyone |
| Relaying through a grid of nodes, for fewer frames | not built | It adds two crossings of the network |

The work on [finalization](tail-latency.md) and [snapshots](snapshot-stalls.md) went on at the same time. With it and the first row, p99 at
3,000 a second was 25 ms under default windows.

## Two faults of the benchmark

Every generator scraped every node's `/metrics` once a second, and each scrape walked all swarms on the apply loop: 8% of a node's
time. The generators now share the nodes out, and the walk is gone.

Every generator also announced to every node, which gave each tunnel 29 partners and small batches for each. With one generator for each
node, as behind a load balancer, the nodes get the same announces and p99 fell from 107 to 123 ms to about 51. That is the largest
single gain here, and it is not the product's. So the last run has the old code under the same arrangement.

## Wrong guesses

- **Frames that grow with the square of the nodes.** They were real, but a node's clients send and get ten times as many packets. With the
  tunnel saturated, cutting frames from 8,000 to 2,200 a second changed nothing. It showed only once the tunnel had room.
- **The directory on every node.** It was 850 MB but holds no pointers, so it costs the collector nothing. The swarms do.
- **Leader imbalance.** The busiest node served 1.2 times the median. It was often the worst node, but even shares would not have saved it.
- **Retransmissions.** About 20 a second among 130,000 segments.
- **Disks.** A sync's p99 was 4 to 11 ms, little of the whole.

## The last run

The target is missed. We took the best 48 of 64 pairs of machines by a bare handler's run, dealt them out evenly, and ran five clusters at once
with 15 s windows. On 15 nodes, over all generators and three runs of 30 s:

| | `d12384b` | `aeaafb1` | bare handler |
| --- | --- | --- | --- |
| p99 at 3,000 a second | 111 to 180 ms | 50 to 60 ms | |
| p99 at 13,400 a second | 12 s, with 5 to 8% refused | 227 to 249 ms, with 0.3% refused at most | 23 and 26 ms |
| Longest wait of a due window | 101 s | 8.7 s | |

At 13,400 the tail no longer grows with the cluster: 3 nodes had 201 to 357 ms. But with default windows these 15 machines gave 176 to 398 ms,
where the median generator had 51 in the trials above. They were slower, since the preload took 67 s and not 29, and the five clusters may have
shared hosts. We did not run both builds on one set of machines, so a regression between the two is not ruled out.

Five of the 4 million made-up members ended the run as suspects, and mostly they were not honest. The generator gave a leecher's download to the next peer
that announced in its own part of the swarm, which in a small swarm was that leecher itself. That was 0.4% of all claims with one generator and 19% with 15. We played the same
rates through `backtest`'s engine, with 15 parts and 800,000 members:

| | suspects, by seed | bytes held |
| --- | --- | --- |
| As it was | 5, 2, 5 | 0.70% |
| **No member claims its own download** | 1, 0, 0 | 0.26% |
| The same with a 450 s interval, which these peers keep | 0 | 0.002% |

Refused announces were a wrong guess: refusing 6% changed nothing. A witness's piece was also claimed by the wrong peer. That is fixed too, but these plays had no witnesses.

The rest is the scorer's. At these rates a peer announces every 100 to 440 s when asked for 30, so a download is scored many windows before the upload that it backs. In the swarms
that we read, an earlier claim had used it up, and the bytes that this left spare were too old for the later one. Drawing spare bytes first, and the oldest first, only took 0.26% to 0.24%,
so the scorer is unchanged. It matters where the interval is far below what clients will keep to.

A run over kept-alive connections, meant to take the tunnel out of the picture, gave no figure: its generators fell up to 7 s behind.

## On quiet hosts

Commit `abee788`, on 15 machines taken as they came, sustained 201,000 a second at a p99 of 35 to 38 ms. That looked like a sixfold gain, and was none. On these
hosts the bare handler had 7 ms, where it had had 23 to 26. So the old and the new code took turns on nine of them, once each:

| p99 of three runs, ms | 9,000 a second | 13,400 | 16,000 |
| --- | --- | --- | --- |
| `90e4cfb`, which is `aeaafb1`'s code | 46, 25, 24 | 36, 38, 42 | 62, 50, 50 |
| `abee788` | 22, 22, 25 | 38, 30, 34 | 50, 41, 57 |

The ranges overlap. The earlier miss was the hosts', and a cluster's figure means little without the bare handler's beside it. None of the 4 million members ended as a suspect.

## What is left

While windows finalize a node makes up to 200 MB of garbage a second and uses two cores, beside the tunnel's 1.6. On busy hosts
that leaves too little. We have not measured a network that the kernel drives alone, nor a whole 30 minute window at this size.

Three nodes at 1,100 announces a second still use about 0.8 of a core for replication. The cost is per beat, not per command: it was
1.1 cores at 20,000 a second and 1.2 at 100,000. Only waits of 10 ms and more would cut it.
