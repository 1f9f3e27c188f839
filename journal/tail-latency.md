# The tail at window boundaries, memory, and the number of shards

## Problem

The first profile with 2 million peers showed nodes using a third of their cores at 60,000 announces a second. The limits were
elsewhere: a node held 2 GiB, and p99 rose to hundreds of milliseconds whenever windows fell due, which all torrents' do at once.
Go has no priorities. An announce passes through about ten goroutines, and while background work holds every processor each of
them can wait 10 ms.

Unless stated, figures are p99 at 20,000 a second on two live nodes of 2 cores, with a 15 s window, on a shared EPYC (model 1) virtual
machine. Each is one run of 28 s, with four clusters side by side. The host was contended at times, so only large differences count.

## Finalization

| option | result | verdict |
| --- | --- | --- |
| Ration only the scoring to a quarter of the cores | 2.5% refused, and 292 ms for the rest | What we had. Scoring is the small part: sealing, accepting and delivering run on every replica. |
| One shard's call at a time for every 4 cores | 104 ms, none refused; windows waited 3.2 s instead of 2.1 | Chosen at first. Both are in commit `7e291cb`. |
| Also rest between calls for the first 6 s, smaller outbox batches, and a deeper level zero in Pebble | 104 to 321 ms on a contended host, against 137 to 181 before; 27 to 41 ms on a faster machine | The gain was not shown. Compaction had been 17% of a node's time. Commit `d12384b` has it. |
| Twice as many processors as cores, so that the kernel schedules | 144 against 104 ms, and 7 to 11% more CPU | Rejected. |
| Lower the priority of background threads | not built | On a busy machine it would starve the ledger and snapshots. |
| Spread the due times over minutes by info hash | not built | It would remove the step. It also delays every verdict, which the target of 10 s is there to prevent. |

None of these was enough. [Background work](background-work.md) has what replaced the turns, and what became of the collector.

## The collector

| option | resident | tail |
| --- | --- | --- |
| Go's default (commit `b99be0b`) | 1.5 to 2.2 GiB | |
| `GOGC` lowered to allow 128 MiB of garbage (`e4c0354`) | 0.9 to 1.3 GiB | Collections ran back to back at a boundary, and goroutines spent 521 ms of a 15 s trace assisting, up to 56 ms at once. |
| **`GOGC` left alone, and a collection forced after 160 MiB** | 0.9 to 1.0 GiB with default windows | 11 ms of assists in such a trace, up to 3 ms at once. |

**The wrong guess.** From that first trace we blamed the collector for the whole tail. With `GOGC=1000`, and 5 GiB a node, p99 was
94 to 168 ms against 137 to 181. It is a small part. The rest is plain lack of cores for a few seconds.

## Shards and the batching delay

Commit `77faffa` holds the switch for the delay (`LANTERNHOLD_BATCH_DELAY`); the shard count is a flag. Three runs each:

| torrent shards | longest delay | p50, ms | p99, ms | CPU per announce, µs |
| --- | --- | --- | --- | --- |
| 3 | 4 ms | 7.8, 7.7, 11.6 | 76, 40, 242 | 108, 106, 120 |
| **12** | **4 ms** | 9.1, 10.0, 13.7 | 104, 199, 321 | 119, 120, 126 |
| 48 | 4 ms | 18.1, 25.9, 27.4 | 166, 392, 306 | 133, 138, 133 |
| 12 | 0.3 ms | 8.9, 9.8, 15.5 | 132, 150, 238 | 132, 131, 132 |

Fewer shards are quicker on small nodes. We had expected the opposite, from shorter snapshots. The default stays at 12 all the
same: the count is fixed for a cluster's life, and 3 shards can be led by only three nodes. The 4 ms delay saves about 8% of the
CPU and costs no latency at this load, so it stays.
