# The largest site on separate machines

## The questions

Only one node has held 25 million peers with the [new swarms](swarms-in-place.md), and its files were in memory. One machine cannot answer these:

1. Do three nodes of 4 cores and 8 GiB hold that site and a storm, when each has a disk and a page cache of its own, and only 8 GiB for both?
2. What do a dead node, a seedbox host's reboot, a backup, a restart and a power cut cost there, over a real network?
3. Does the rate grow with the nodes? Twelve machines with 100 million peers should carry 3.4 times the rate of three.

Three nodes and three generators answer the first two, and twelve of each the third. A bare handler on the same machines shows what is the network's.

## Method

[benchmarks/machines.sh](../benchmarks/machines.sh) has every step. Each node and each generator had a virtual machine of 4 cores (EPYC). Half of a node's 16 GiB was reserved as huge pages that nothing used, so the node, the kernel and the page cache shared 8, and `memory_budget` was 7,372 MiB.
The network is a tunnel in user space with a round trip of 2 ms. It took 0.6 to 1.2 of each node's cores, and carries new connections badly. So plain announces came over kept connections, as from a proxy.
Each generator has members of its own, so the heaviest member held about 100,000 torrents, and not 200,000.

**The hosts are shared, and took up to 2.2 cores from a machine.** *Stolen* is the most that one node lost during a step, in cores. Every figure is a single run.
Runs A have the default periods, so no window came due in them. Runs B have periods of 60 s and finalize windows, but most of their peers announce far less often than they are asked to.

## Three machines

Every member's totals were read after each step, and none was ever wrong. No newcomer was refused for memory, and the kernel killed no node.

| | 1A, 3a231ac0 | 1B, 3a231ac0 | 2A, ff1497e8 | 2B, ff1497e8 | 3A, ff1497e8 | 3B, ff1497e8 | target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Live heap, MiB | 3,033 to 3,089 | 3,001 to 3,088 | up to 3,153 | 3,037 to 3,121 | 3,017 to 3,088 | 3,087 to 3,097 | 3,379 |
| The most resident in any step, MiB | 5,983 | 6,199 | 4,945 | 5,485 | 5,408 | 5,389 | 5,120 |
| A storm of 60,000 at 14,000/s: p99 in ms (stolen) | 60 (0.8) | 61 (1.1) | 49 (0.2) | 62 (1.7) | 38 (0.6) | 40 (0.2) | |
| A host restarts 1,012,000 peers, at 31,000/s in all | 75 (0.9) | 213 (1.5) | 61 (0.1) | 111 (1.1) | 48 (0.4) | 55 (0.1) | 50 |
| A backup of 1.9 GiB at 14,000/s | 76 (1.1) | 134 (1.9) | 42 (0.4) | 96 (1.3) | 104 (1.7) | 46 (0.2) | 50 |
| … its time, and how many of eight tens of seconds missed | 62 s, 8 | 66 s, 8 | 39 s, 1 | 61 s, 7 | 51 s, 8 | 47 s, 2 | none |
| 50,000/s with one node dead | 436 (0.2) | 37% refused (1.0) | 213 (0.3) | 4.6% refused (0.5) | 106 (0.4) | 114 (0.1) | 50 |
| HTTPS with one node dead, 5,000/s | 171 | 6,619 | 131 | 200 | 142 | 84 | |
| … 14,000/s | 6,906 | 1.8% failed | 7,225 | 9,445 | 5,009 | 6,427 | 50 |
| A node restarts at 14,000/s, s | 15.3, 10.2 | 16.9, 19.2 | 7.5 | 8.6 | 6.9 | 20.6, with 1.7 of its cores stolen | 6 |
| … its live heap just after, MiB | 4,345, 4,131 | 3,124, 3,172 | 3,163 | 3,188 | 3,141 | 3,222 | |
| … after three minutes away, s | 25 | 38 | 23 | 26 | 27 | 24 | 6 |
| A power cut at 50,000/s: seconds without an acknowledgement | 26.5 | 9.2 | 7.8 | 7.2 | 6.7 | 9.0 | |
| … seconds in which some announces failed | 30 | 11, and 1 later | 10 | 8, and 3 later | 9 | 10 | 15 |

In 1B the nodes came back from the power cut on a build with [the first three changes](restarts-at-full-size.md), and kept it for the dead node and HTTPS. In 3A and 3B the last node had the receiver that gathers pieces from its return on. The power cuts also removed the restart marker and the page cache.
After one, all replicas were current only after 22 to 37 s. In the half minute in which a node died at 50,000/s, runs 2 and 3 refused nothing, and the longest wait was 1.1 to 1.3 s.

Run 3 had no ceiling and no bare handler. The ceiling had one generator for each node, and 15 s at each rate. A dash means that over 1% were refused.

| p99 in ms, at so many a second | 20,000 | 35,000 | 50,000 | 65,000 | 80,000 | 95,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 1A (up to 1.4 stolen) | 114 | 65 | 228 | 142 | – | |
| … a bare handler | 9 | 29 | 23 | 47 | 114 | |
| 1B (up to 1.9) | 97 | 314 | 266 | – | – | |
| … a bare handler | 14 | 24 | 13 | 60 | 17 | |
| **2A (up to 0.3)** | **36** | **43** | **50** | **82** | **106** | **511** |
| … a bare handler, later, with 1.5 stolen | 71 | | 136 | | 224 | |
| 2B (up to 1.9) | 135 | 183 | 233 | 428 | – | – |
| … a bare handler | 11 | | 23 | | 23 | |

Minutes later, 50,000/s gave 91 in 2B, and over 1% refusals in 2A, whose host then took 1.5 cores. At 110,000/s 2B acknowledged everything, 2 s late at p99, and 2A refused a tenth.

So three nodes hold the site and lose nothing, and **the latencies that depend on spare cores are missed**. At 50,000/s a node and its tunnel use 2.7 of 4 cores, and two nodes have no room for a third's share.
Two nodes were full at about 8,000 handshakes a second, with over a quarter of their cores in the tunnel. These machines cannot show what a network without that cost would allow.

## Twelve machines

Twelve nodes of the same size, with 48 torrent shards and ff1497e8, held 100 million peers on 20 million torrents. A node had 3,883 to 3,998 MiB live, which is more than with three, since each keeps the whole directory. At most 5,940 were resident. No total of the 200,000 members was wrong.

| a second | 40,000 | 80,000 | 140,000 | 200,000 | 260,000 | 320,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Median and p99, ms | 27, 96 | 30, 154 | 44, 917 | 71, – | 176, – | 189, – |
| Not acknowledged | none | none | 0.3% | 2.5% | 1.9% | 1.4% |
| Stolen | 1.6 | 1.0 | 0.8 | 0.7 | 1.0 | 1.0 |
| A bare handler, later, with 2.0 to 2.2 stolen | 4, 39 | 5, 77 | 5, 265 | 6, 1,831 | 6, 472 | 6, – |

**The target of 3.4 times is not shown.** No rate had a p99 of 50 ms, and the bare handler had that only at the lowest. Among 24 machines one was always starved, and a slow node touches a sixth of all announces.
What the cores allow does grow: a node and its tunnel used 3.4 cores at 26,700 announces a second, with twelve nodes as with three. Twelve acknowledged 316,000 of 320,000, which is 3.3 times the 95,000 that three took without a backlog of seconds, and with no refusal. Offered 380,000, twelve refused 7% and were seconds behind.

The power was cut at 200,000/s, which these nodes were already refusing a little of. Nothing was acknowledged for 25.8 s, and all replicas were current after 58 s. **About 21 s of that was the directory,** which one goroutine restores while shards and refusals compete for the cores.

## Runs that went wrong

- **The first runs with a dead node measured the generator.** After a stall it opened a connection for each waiting announce, and 4 to 23% were not acknowledged. It also gave all of the dead node's share to the next one. HTTPS lost 2 to 11% that way. `--pool` and an even choice mended both, and the table has the repeats.
- **Two of the twelve generators gave up during the load.** Their own nodes, which lost one and two cores to their hosts, had fallen behind the import and served nothing for over a minute. Those peers were then loaded through other nodes. One of the two [needed three tries](restarts-at-full-size.md#sending-and-receiving) for its second snapshot of the directory.
- In 2A the script stopped the nodes before one generator had read its totals after the overload. They were started again, and the totals were exact. The script also cut off the bare handler's last rate.

## Wrong guesses

- I expected memory to be the tight limit. It was the cores, from 50,000/s.
- I expected the disk to hold the snapshots and little else. The log reached 3.0 GiB during the load, since a save took 12 s on full cores and 1.2 s otherwise, and it gives that back only over most of an hour. A node needs 6 GiB of disk beside its archive.

## What is left

- A node that was away for minutes fetches 2.7 GB of snapshots, where the log that it lacks is a fraction of that. Reading old entries back from the leader's disk is the only way to 6 s.
- The directory should be restored on several cores, or before the shards.
- With 60 s periods, sweeps were 30% of a restart's CPU in 1B.
- Member reads mostly followed the announces' p99. But they had 514 ms in 3B's storm, where announces had 40, much like the 865 ms of an earlier run. Neither was traced.
- A snapshot of level 5 still costs three times the release's, and a peer still takes 107 bytes. Neither was tried.
