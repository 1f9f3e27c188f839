# The peak at full size with a node dead

## The questions for separate machines

One machine cannot give three nodes 4 cores, 8 GiB, a disk and a network each beside a generator and other work, so these need separate ones:

1. With 25 million peers, 50,000 plain announces a second and windows due, where does the time go with three nodes and with two, and is p99 at most 50 ms?
2. How long does a node take to be current after ten minutes away under that load?
3. Do the mended backups work there? A backup in one file beside a dead node must finish and shut out no new peer, and a continuous one must restore within a node's 8 GiB, with the same totals.

Three nodes and three generators of 4 cores are the smallest set that answers them. They are borrowed once before the changes and once after.

## Method

The machines, the site and the limit of 8 GiB are as in [the earlier runs](largest-site-on-machines.md#method), loaded by `benchmarks/machines.sh` with `kit --window 2m --interval 5m`. Each generator spreads its third over the ready nodes, through 1,000 kept connections to each.
A run lasts 120 s, and so holds one whole window's sealing and judging. Runs follow each other with a rest of 2 s. The first full windows fall due after eight and a half minutes, so the fifth run is the first that counts.
Each machine's `/proc/stat` and its processes' times were read every second. Every member's totals were read after each series of runs.

**The hosts are shared.** The same code took up to a fifth more CPU in one quarter of an hour than in another, and a host took up to 1.2 of a node's 4 cores. So runs on these machines show where the time goes, and whether a target holds. What one change gains by itself comes from alternating runs on one quiet machine, in that change's own page.

## Before: 4c785405

Cores are out of 4, for each live node. Each column is one run.

| 50,000 a second | three nodes | one dead | one dead | one dead | limit, one dead |
| --- | --- | --- | --- | --- | --- |
| **Median, p99, in ms** | **24, 65** | **23, 166** | **39, 284** | **30, 151** | **9, 20** |
| Refused | none | none | 0.12% | 0.03% | |
| Computing | 1.18, 1.29, 1.26 | 1.37, 1.29 | 1.49, 1.45 | 1.38, 1.26 | 0.5 |
| Its own system calls, mostly sending | 0.47, 0.48, 0.49 | 0.57, 0.54 | 0.64, 0.64 | 0.58, 0.55 | 0.45 |
| The tunnel | 0.45, 0.48, 0.47 | 0.52, 0.49 | 0.59, 0.59 | 0.57, 0.57 | 0.5 |
| The rest of the kernel, and the machine's own agent | 0.43, 0.44, 0.40 | 0.43, 0.41 | 0.39, 0.45 | 0.46, 0.45 | 0.2 |
| Waiting for the disk | 0.04 | 0.05, 0.04 | 0.06, 0.04 | 0.04, 0.03 | |
| Taken by the host | 0.02, 0.03, 0.11 | 0.04, 0.02 | 0.16, 0.15 | 0.05, 0.05 | |
| Idle | 1.32, 1.16, 1.13 | 0.96, 1.15 | 0.61, 0.66 | 0.85, 1.00 | 2.3 |
| Written to disk, MiB/s | 64, 66, 61 | 76, 87 | 68, 67 | 65, 63 | 5 |

**The limit** is counted from a bare handler on the same machines. At 25,000 a second for each, it and its tunnel took 1.25 cores, with a median of 3 to 5 ms and a p99 of 6 to 12 where the generator's host was quiet. To its time come a round trip of 2 ms to the follower with a sync of 1 ms, and another to the leader for half of the announces. To its CPU come applying all 50,000 announces (0.2 cores) and the log and links (0.2).

Of the node's own 1.8 cores with one dead, the port took 31%, applying 17%, saves 15%, compactions 7%, answering 6% and the replication loop 6%.

**Why the last were last.** [Probes](a-share-of-the-beat.md) timed announces inside the two live nodes, with the port already mended:

| what else was going on | share of the time | mean, ms | over 50 ms |
| --- | --- | --- | --- |
| Nothing | 15% | 15 | 0.2% |
| A save | 53% | 21 | 1.6% |
| Sealing or judging, and a save | 29% | 28 | 4.7% |
| Sealing, a save and a collection | 2% | 41 | 25% |

No machine was last. A calm node has 1.2 idle cores, because Go does not see the core that the tunnel and the kernel take. Any background job that runs as fast as it can fills them, and every step of an announce then waits for a thread. So the machines were busy, and unevenly: each needs less to do, and that spread over time.

## On the way

These are from the same machines, with one node dead. The builds differ in several changes each.

| build | what it added | median, p99 in ms | most stolen |
| --- | --- | --- | --- |
| 44a21e33 | [Kept connections return to the loop](bugs/S71-connections-leave-the-loop-for-good.md) | 29, 174, with the death in it | 0.2 |
| 0a28f208 | [Rarer and spread saves](pace-of-snapshots.md) | 36, 139 | 0.3 |
| 2731d640 | [One class of background commands](a-share-of-the-beat.md), and [no refaulted heap](giving-memory-back.md) | 25, 58 | 0.1 |
| The same | | 51, 228; 51, 441, with up to 0.6% refused | 1.2 |

Two settings were flipped on the running nodes every 7 s, so that each met the same load and hosts. The figure is the share of announces that took over 50 ms inside a node.

| | | |
| --- | --- | --- |
| [A cap on the beat](patches/a-cap-on-the-plain-beat.patch): none, 6 ms, 4 ms | 15, 17, 23% | Lost. More beats cost the tunnel more than they save. |
| [The threads' slice](thread-slices.md): the kernel's, 1 ms, 0.4 ms | 3.7, 2.9, 2.1% | Kept at 0.4 ms |

## After: 93f0f56e

These are other machines, with a least round trip of 2 ms in place of 1, and the build has the probes. The first of them needed a quarter more CPU than the others for the same work. A majority once found the second sick, for stalls.
The cluster was loaded with 9ea90ae2, which had a p99 of 40 to 65 ms with three nodes, and 134 with 198 refusals in the run in which the second stalled. All 49,998 totals were exact after 18 runs.

| 50,000 a second | three nodes | the second dead | the first dead | limit, one dead |
| --- | --- | --- | --- | --- |
| **p99 of every whole run, ms** | **41, 43, 44** | **77, 85, 57** | **122, 121, 124, 143** | **20** |
| Medians | 22, 23, 22 | 30, 28, 24 | 24, 25, 25, 29 | 9 |
| Refused | none | none | 0.03% in the second | |
| In the middle run, or the third: computing | 1.31, 1.05, 1.02 | 1.26, 1.24 | 1.24, 0.99 | 0.5 |
| Its own system calls | 0.46, 0.35, 0.34 | 0.47, 0.47 | 0.47, 0.40 | 0.45 |
| The tunnel | 0.53, 0.44, 0.43 | 0.60, 0.59 | 0.61, 0.55 | 0.5 |
| The rest of the kernel, and the machine's own agent | 0.53, 0.40, 0.45 | 0.48, 0.48 | 0.48, 0.46 | 0.2 |
| Waiting for the disk | 0.03 | 0.03 | 0.03 | |
| Taken by the host | 0.05, 0.17, 0.02 | 0.09, 0.07 | 0.06, 0.04 | |
| Idle | 1.02, 1.46, 1.62 | 0.98, 1.05 | 1.03, 1.44 | 2.3 |
| Written to disk, MiB/s | 43 | 44, 42 | 36, 37 | 5 |

**Three nodes meet the target, and two miss it.** The run in which the first node died had a p99 of 97 ms, and one announce was not acknowledged. The run with its return and the second's death had 361 ms, and 0.04% were not.
Of a survivor's own 1.6 cores, the port took 27%, applying 25%, the replication loop 10%, saves 7%, answering 4% and compactions 2%.

| a node comes back, under that load | 0.7.0 | 4c785405 | later |
| --- | --- | --- | --- |
| After ten minutes: current in, s | about 120 | 44 | 31 with 2731d640, and **38** with 93f0f56e on the slower machine |
| With an empty disk | 155 | | 124 with 2731d640, beside 5.2 GB of history and a starved sender |
| Killed and started at once | 7 to 9, at 14,000 a second | | 12 to 16 |

### What stands in the way

With the first node dead, the probes timed six minutes inside the survivors:

| what else was going on | share of the time | mean, ms | over 50 ms |
| --- | --- | --- | --- |
| Nothing, or a save | 72% | 19 | 2.3% |
| Sealing and scoring | 20% | 24 | 4.3% |
| Judging | 6% | 17 | 0.5% |
| A collection | 3% | 30 | 11% |

- **Two nodes hide nothing.** Every announce needs both, so each delay of either is every announce's. With three, the same machines had 41 to 44 ms.
- **The second machine's packets were late.** About half of the slow stretches had announces of 120 to 220 ms, while no sync or queue in either node came near that. In 50 s that machine sent 128 probes for lost packets, of which 119 proved needless, and the other sent one. Neither machine paused. I take that for its tunnel or its host, which is an inference: the link was not traced. Without that machine, p99 was 57 to 85 ms.
- **Sealing still fills the idle core.** It has 25 s of a window of 120, and uses all of them. A follower's commands for it take up to 60 ms at p99. More time would delay verdicts, and less work needs cheaper seals.
- **A collection lasts 0.3 s,** and comes every 25 s.
- **The machine is at 3.0 cores against a limit of 1.7,** which is within twice. p99 is three to four times its limit. Beside the node's 1.7 cores, 1.1 go to the tunnel and the kernel.
- **A return is bound by the returning node's cores,** which were at 3.7 of 4 throughout. See [the log or a snapshot](the-log-or-a-snapshot.md).

### Wrong guesses

- The report that began this blamed the dead node for the requests that left the port's loop. The cause was connections that were opened before their first request.
- I expected cheaper and spread saves to show at once. The runs after them were no better, on a host that had become a fifth slower, and the gain showed only in the profile.
- I expected a shorter beat to help, since the median is mostly the beat.

## Backups and restores at that size

These ran on 44a21e33, and the restores on 8aa99ed2 and 0a28f208, on machines of 8 GiB. The state was 3.3 GB, and the history 3.9 GB and more.

| | 0.7.0 | now |
| --- | --- | --- |
| A backup in one file, at the peak with a node dead | failed after 141 s | 310 s with its check, for 4.6 GB. The snapshots took the first 70 s. |
| New peers meanwhile | refused for 108 and 169 s | The nodes admitted everyone in every reading. They needed at most 4,184 MiB. |
| Its restore | | 68 s, 654 MiB |
| A continuous backup's restore, from a fresh base, on three machines | 115 s, 11,853 MiB | 76 to 80 s, 1,831 to 2,237 MiB |
| The same with 3.5 minutes of the peak's log behind the base | | 95 s, 2,432 MiB |
| The restored cluster | not started | Current in 8 s. All 49,998 members had the same upload, download and standing, and none had less credit. `replay --all` found no difference in 3.3 million windows and 1.6 million verdicts. |

- The continuous restores took 9.4 GB of disk at most, of which 6.2 stayed.
- **Following costs more than the 5% that the manual stated.** The node that served the follower used 1.60 to 1.61 cores where the others used 1.43 to 1.50, and 1.80 to 1.96 during the first base. At the peak a base of 2.2 GB falls due every four minutes. The manual now says so. p99 was 46 to 53 ms meanwhile, with three nodes.
- During the backup in one file, due windows waited up to 65 s in place of 25, and p99 was 99 to 116 ms.
- A first such backup, on 4c785405, had 3.3 GB after four minutes and shut out no peer either. I then restarted its node by mistake, and it began again on the next.
