# What an announce costs a shard that has aged

This goes on from [the short path](the-short-path.md). Nothing here changes a byte of the state or of a reply, so it needs no feature level.

## The problem

After 150 s at 80,000 announces a second, applying and previewing an announce took 19 µs over three replicas, without ticks and seals. The aim was 9. The profile was of a shared Xeon, with 2 million peers.

| µs over three replicas | |
| --- | --- |
| Recording: the listing, the claim and the usage | 4.0 |
| The long way, with the coding of its account | 3.1 |
| The preview, which is nearly all cache misses | 3.0 |
| Opening and packing the swarm | 2.6 |
| The short path, with the coding of its account | 2.1 |
| The leader's peer list | 2.3 |
| Decoding the announce, and the rest | 2 |

One thing grew with age. A client that had paused once with bytes on its counter took the long way for good.

## What a cache miss costs

A C program read random places of 1 GiB on that machine, with about 450 ns of other work after each. These are the ns that a place added, in one run.

| | small pages | huge pages |
| --- | --- | --- |
| Read when it is needed | 590 | 130 to 290 |
| 32 read together beforehand, as `Preview` does | 230 | 40 to 110 |
| The same with prefetch instructions | 180 | up to 90 |
| Each prefetched during the work of the one before | 410 | up to 190 |
| Three more lines of the same page | under 50 | |

So the cost goes by pages and not by lines, and most of it is the walk of the page tables. By the code, an announce touches 4 to 12 cold pages on each replica. That is 3 to 8 µs over three replicas even if every one is previewed.
The virtual machine has no performance counters, so misses were not counted directly. Prefetching between announces is worse than the preview, so it was not built.

## What was changed

| change | gain |
| --- | --- |
| **Resumed and unmeasured clients have the short path.** Links carry totals beside their counters. The record's own `runs` take the announce, and the path declines if they prove more than the tracker id does. | A resumed client's count took 1,433 ns and not 3,555, in one run on the shared machine. For an unmeasured one `BenchmarkTraffic` took 17.2 and 16.6 µs and not 32.5 and 31.1, on a quiet EPYC. |
| **The leader keeps contacts in the order of its lists,** for every swarm on the heap. They were by record, and only from 4,096 records. | Replies were 2.3 µs of the first profile, and 1.3 of a later one with 800,000 peers and huge pages. In a storm they went from 4.2 to 2.7. It costs the leader 12 bytes for each listed peer of such a swarm. |
| **Each page of a storm's claims has bounds.** While a window was due, every tick and every witness's report had walked all its claims, for 5 ms. | Reports took 0.38 s of the shard's 40 s, and not 1.52. |
| A storm numbers its members in a `slots.Table`, and the preview fetches that and the peer's last claim. | Not measured alone. |
| Ticks purge the budgets for lists once a minute. | That walk was 0.14 µs. |
| A swarm remembers its last search for a member. A storm's records and scorer state grow in fewer steps, and a snapshot fetches a large swarm's accounts together. | Not measured alone. |

The profiles are single runs on the shared machine. Together the changes took `BenchmarkTraffic/hot` from 11.4 and 9.1 µs on the leader to 9.2 and 7.9, in alternating runs on the EPYC. In a third pair its host was contended, and 12.2 became 13.1.

`BenchmarkAgedTraffic` has 400,000 peers, of which a quarter have paused. With `-benchtime 40000x` the two builds ran side by side on the shared machine, three times.
It took 16.2, 18.3 and 18.8 µs over three replicas before, and 15.0, 15.1 and 16.8 after. Most of that is the leader's gain. [The hot torrent](stalls-of-a-hot-torrent.md) has an entry of its own.

Ten conditions of the wider short path were removed in turn, and `TestAChainEqualsTheRecordOfAResumedClient` caught seven. The other three have not been seen to change a result.

## What still takes the long way

One node counted its reasons under the load generator's usual mix. After the first two rounds it was 10.5% of the announces, and did not grow.

| share | announce |
| --- | --- |
| 5% | Any of a client that echoes no tracker id. Its series and its pace depend on the time in too many ways for a short proof. |
| 3.7% | A stopped, or the start after it |
| 1.8% | The one after that start, whose account still holds the client's word. The word shifts the masks of the record's encoding, so it would need a third writer, for about 0.3 µs. |

In a cluster each costs about three times what a benchmark shows, probably since its code is cold.

## Huge pages, a third time

The table above promised a lot, and so did one pair of runs on the shared machine: 101 µs against 115. [The patch](patches/huge-pages.patch) collapses the resident parts of the heap in the background.
On the quiet EPYC it lost again, with 800,000 peers at 35,000 announces a second. Each cell has two stretches of 10 s.

| | without | with |
| --- | --- | --- |
| µs, two pairs of runs | 96, 87; 86, 85 | 95, 91; 94, 87 |
| p50, ms | 15.1, 14.2; 13.7, 13.4 | 16.2, 16.1; 15.8, 14.1 |

The host was contended in a third pair. The heap was still growing in all runs, and a collapse takes up to 5 ms in these virtual machines, whose host has taken free memory back. It cost 3 to 4% of the CPU in the profiles.
A node that has run for an hour would pay little of that, and it was not measured. Asking only for ranges that are wholly resident covered half of a heap, and asking for those with 15 pages in 16 would cover 86%.
The program's text was in huge pages already.

## The aim is missed

The changes save 1 to 3 µs in that benchmark, and an aged cluster was not profiled again at the first size. The rest has no large item, and the misses alone are a third or more of the aim. Nine would need a record that an idle announce changes in place, with no swarm opened and no varint read.
