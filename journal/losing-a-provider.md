# Losing a provider

## Problem

Six nodes in three zones are 30 ms apart, and one zone is lost at the peak. Nothing was lost, but p99 was then 136 to 158 ms. The target is 50 ms plus two round trips, or 110 ms, also while the nodes return.

## Counting the round trips

The fault simulator ran that cluster in virtual time, with 12 torrent shards and 2,000 announces a second through the four nodes that stay. It has no TCP, and takes no time for CPU.

| p99 of each second, in ms | paused | killed | rebooted |
| --- | --- | --- | --- |
| Before the loss | 82 | 82 | 82 |
| After the elections, before and after the nodes count as dead | 83 | 82 to 84, and once 136 | 83 |
| The worst second of their return | 139 | 169 | 180 |
| Seconds of the return over 110 | 1 | 1 | 2 |

So an announce takes two round trips in every lasting state: one to the leader, and one from there to a majority. The other 22 ms are the beat and the syncs. No read, retry or catch-up adds a third.

**Wrong guess.** We had expected extra trips in replication, since the p99 was about five of them. It was also 156 ms before the loss, which should have told us that the loss was not the cause.

Only a change of leader adds trips, for about 0.1 s in one shard. A return costs four handovers, and after a reboot one election in each shard. That is under 1% of the announces of 20 s, and was left.

## The cause is BBR

The benchmark's kernel has BBR as its congestion control. Every 10 s that cuts a connection's window to four segments for 200 ms, to measure the route, unless the connection falls idle. A link of 30 ms then carries 190 kB/s, and the peak needs about 1 MB/s.
So each direction of a link is late for 2 to 3% of the time, and an announce crosses four of them.

One connection sent 8 kB every 8 ms for 24 s through `benchmarks/delay`. These are single runs on a shared machine, and the route takes 15 ms each way.

| one-way p50 and p99, in ms | BBR | CUBIC | Reno |
| --- | --- | --- | --- |
| No loss | 17, **125** | 16, 35 | 16, 35 |
| 0.1% of packets lost | 18, 188 | 16, 174 | 16, 216 |
| 1% lost | 20, 191 | **239, 626** | **208, 517** |

| option | result |
| --- | --- |
| Tell operators to use CUBIC | Most kernels do. But a site that chose BBR did so for its clients, and the setting is for the whole machine. |
| Always choose CUBIC or Reno for links | Three times as slow as BBR at 1% loss, as the table shows. |
| Restart BBR before each measurement is due | Not built. It rests on a timer inside the kernel. |
| **Leave BBR while a link loses under one segment in a thousand** | Chosen. A link on any other congestion control is left alone, and so are transfers of snapshots. |

A process without privileges may choose only Reno and the machine's default, so a link tries CUBIC and then Reno.

## Measurements

`benchmarks/zones.sh` ran on a quiet machine of 32 cores, with the two builds in turn: 19,000 full handshakes a second, 400,000 peers, nodes of 4 cores, and runs of 6 s. Each cell has the p99 in ms of two runs in a row.

| build | all nodes | a zone is lost | it returns, and the run after |
| --- | --- | --- | --- |
| BBR | 143, 121 | 261, 198 | 12,001, 130 |
| | 164, 109 | 260, 259 | 178, 171 |
| | 129, 113 | 205, 101 | 189, 168 |
| Links leave BBR | 103, 101 | **100, 99** | 139, 102 |
| | 105, 104 | **99, 98** | 106, 103 |
| | 140, 178 | **118, 101** | 251, 109 |

The host held back the machine's CPUs for 19 s in the first line and for 34 s in the last, and for under 2 s in the others.

So the target holds while the zone is lost, and was missed in the 6 s of the return in two of three. The returning nodes shared their cores with the generator, which was then 12 and 50 ms behind, so that may not be the cluster's.

These runs have three limits. The loss showed no wait for elections, so the lost nodes had probably been relieved of their shards for sharing those cores. They ended before the nodes counted as dead. And they were cut off before the check of totals.
The script now gives the lost nodes cores of their own, and has not been run at full size since.
