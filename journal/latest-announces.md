# A member's latest announces

An operator who tried a real Gazelle site saw a member refused four times, and nothing showed it. The largest site has 400,000 members and 25 million
peers in 5 GiB, and an announce may become at most 2% slower.

## Where they are kept

| option | why not, or why |
| --- | --- |
| In the shards | It would survive a node's loss. But a malformed request, an unregistered hash and a 503 reach no shard, and sending them there would let a flood write to the log. Not built. |
| One ring on each node | The cheapest to write, but a million entries last under four minutes at 4,600 announces a second, and one seedbox fills most of them. Not built. |
| Eight entries for every member | 150 MB, and too few for a small site. Not built. |
| A fixed number of slots on each node, shared evenly | Chosen. A read asks every node. A node that restarts forgets its part, which is no accounting data. |

Idle announces, those that move bytes and failed ones have separate slots. Otherwise a seedbox's 10,000 idle torrents would push its one refusal out within seconds.
The shard's reply gained the counted upload and one byte for the cause. A peer's record gained nothing.

Gazelle's `trace_user` gives a member 1,000 entries in a fourth class. Writing them to the node's log was rejected, since that write can block the announce.

## What it costs

`BenchmarkAdd` fills all classes from 400,000 members. `BenchmarkAnnounce` in `frontend` runs from a kept-alive socket to the shard, without replication, and takes
34 to 42 µs where a real cluster spends 120. The machine was shared, and single runs of it differ by up to 45%, so the last column is from its profile.

| step | `BenchmarkAdd`, ns | heap, MiB | share of `BenchmarkAnnounce` |
| --- | --- | --- | --- |
| A Go map from member to queue, in 256 locked stripes | 1,098 | 57.7 | not measured |
| An open-addressed table | 796 | 56.3 | 3.3% |
| Batches of 128, whose rows and slots are read ahead, under one lock | 582 | 56.3 | 2.0% |

I had guessed 300 ns for the first. Nearly all of the time is misses of the cache and the TLB, which come one after another unless they are batched.

Nine alternating runs before and after all of these tools averaged 39.0 and 40.2 µs, with ranges of 34 to 45 and 32 to 47, which shows nothing. Running both builds at once on one core gives
them the same noise. Six such pairs of a million announces took 3.0 to 3.8% more processor time, or 1.1 to 1.5 µs for each announce. A paired profile puts 1.7% in the log and 0.2% in the check of
the user agent. The rest is spread over other functions, probably as misses of the cache. That is over 2% of this benchmark, and about 1.1% of the 120 µs. No whole cluster was timed before and after.

With 2,000 announces a second on three nodes, the counted bytes of 500 sampled members added up to their `claimed`, and a read took 12 ms at the median. With a node paused the first read took 3 s, and all said `partial`.
