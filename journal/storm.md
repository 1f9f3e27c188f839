# A storm on two cores

## Problem

With 60,000 peers on one torrent taking 90% of 20,000 announces a second, p99 was 93 ms for that torrent and 61 ms for the rest.
That measurement was too kind in two ways. It killed node 1, which leads the storm's shard one time in three. And its peers joined
over the whole run, so no window with all of them in it was ever scored under load. `bench` now asks who leads before it kills
(`--kill-after`), and can have everyone join early (`--storm-join`).

The runs below are harsher than the target, so that one takes three minutes: a 20 s window and interval, everyone there after 20 s, reports 30 s
late from 600 witnesses in that swarm, the leader killed at 30 s, and 110 s in all. Each is one run on a busy shared EPYC (family 26).
The nodes used 40% of their cores, so the tail was waiting and not overload. We logged every job of a state machine that took over
3 ms, and cut execution traces into tenths of a second to see who held the processors.

| state of the code | p99 apart from the kill: storm, rest | member reads |
| --- | --- | --- |
| Before (`6178d6e`) | 121, 85 ms | 133 ms |
| [Snapshots in pieces](snapshot-stalls.md), no walks, the seal off the loop (`609723f`; traced) | 59, 50 ms | 71 ms |
| Quicker scoring, overlapped reads, and [less garbage and huge pages](background-work.md) (`eb8296f`) | 34, 30 ms | 31 ms |
| Deliveries spaced by their size | 33, 28 ms | 27 ms |

The last step is within the noise of one run. It stays because the traces before it show why it should help: a window's 60,000 findings
reached the ledger in two seconds, and with a collection that filled both cores.

## Walks that an ordinary swarm hides

| walk | share of the leader's CPU | now |
| --- | --- | --- |
| Each reply listed the 600 stays to find the witnesses | 11% | A list that changes only with the stays |
| Each reply read 50 records once more, to ask whether an audit hides them | 4% | Skipped while nobody is hidden |
| Each report read all 60,000 records to match 20 addresses | 3%, on every replica | It reads 4 bytes a peer, the ends of its addresses |
| Each scrape of `/metrics` read every swarm, in all shards at once | 1 to 3%, in stalls of 4 ms on each shard's loop | A running count |

A map from address to record would make a report independent of the swarm's size, but every announce would have to keep it.
`TestNothingDerivedGoesStale` guards all of these, by comparing a shard with one that is restored before each command.

## The seal

The benchmark said 33 ms, and a node took 110 to 210. The benchmark had no priors, no encounters and no books from earlier windows,
and a third of the claims.

| option | verdict |
| --- | --- |
| Make the encoding quicker | Not enough. It is 330,000 claims, and the packed format that saves disk is slower still. |
| Have the finalizer build the inputs and propose them | Not built. It sends 15 MB through Raft, and needs a new command. |
| **The command only sets the inputs aside, and whoever needs them first encodes them** | Chosen: 16 to 37 ms, and the state is the same. |

On the leader the first to need them is the finalizer's query, which `machine.LongQuery` finishes on another goroutine. A follower
encodes when the last findings arrive, and stalls for 130 to 170 ms, but nobody waits for a follower's apply. The price is one
`sync.OnceValue` in the pure core. What remains is decoding the priors and copying the claims of later windows.

A seal whose priors passed 16 MiB was refused for ever. Sending them in several commands would keep them all, but needs a new command
and an upgrade step for a swarm five times the storm. So the excess members are scored as neutral, as when their shard is down.

## Scoring

We believed 0.35 s, from a benchmark with one claim a member. Inputs saved from a live storm have five or six, and took 0.9 to 1.0 s alone and
1.6 s in the node. Two thirds of that was binary searches and comparison sorts that missed the cache. With a hash index and a radix
sort for long lists the same inputs take 0.36 to 0.41 s, and give the same bits. The benchmark did not move.

With a 10 s window and reports 2 minutes late, every window is sealed at its deadline and the books grow to 8 MB. Scoring then took 0.5 to
1.1 s in the node, and kept a processor all that time. Whenever a collection took the other, announces waited 20 to 40 ms at each hop.
These runs had the leader killed at 15 s and lasted 100 s, and old and new took turns:

| where a large window is scored | p99 apart from the kill, storm | member reads |
| --- | --- | --- |
| In the finalizer's goroutine (`3682db0`) | 52, 56 ms | 49, 46 ms |
| **On a thread at niceness 5, with one more processor meanwhile** (`822d60b`) | 38, 46 ms | 31, 43 ms |
| The same at niceness 10, and the encoding of the inputs too (not committed) | 38, 31 ms | 31, 22 ms |
| With calls to yield inside the scorer | not built | |

The third is better, but the pure core would have to start the thread for a follower's encoding, and at niceness 10 a busy machine
gives the scorer a tenth of a core. Yielding would need a hook in every loop and sort of the scorer and the codec.
An extra processor all the time did not help (see below), probably because the collector's idle workers then use it too.

## Member reads

A read waited for a directory barrier and then for the ledger, each forwarded to a leader that then asks a majority: up to four round trips in a row.
When both processors are busy, Go looks at the network only every 10 ms, so each of those can cost that much. The two now run side by side,
and the answer is thrown away if the barrier changed the directory. Counting a follower's request as its confirmation of the leader would
save one more. It changes the protocol between nodes, and was not built.

## What did not help

| tried | result |
| --- | --- |
| 3 or 4 processors on 2 cores, so that the kernel takes turns | p99 24 to 57 ms with 2, 26 to 70 with 3, and 26 to 60 with 4: nine runs each, one node dead, a 15 s window, on a quiet EPYC (family 25). |
| Short peer lists inside the swarm, and swarms in slabs, to spare the collector | 660,000 objects became 380,000. A collection took 52 to 135 ms against 81 to 142, which is too little for managing memory by hand. |

## What is left

[The earlier measurements](earlier-measurements.md) have the figures of the target's own conditions. They need the cores to be the nodes' own: one run that
shared them with a batch job had 59 ms for the storm, where the next three had 27 to 32. Member reads still pass 20 ms while windows
fall due every 15 s. In the traces most long waits for a processor came during collections. [Making followers wait](spare-processors.md) later brought the reads under 20 ms.

## A lag that was none

With a 10 s window and reports 2 minutes late the lag read about 17 s. The witnesses are given up at 60 s, so the windows after that lack no
report and are due from 108 s on. But they stand behind one that waits for its deadline until 158 s, and `Book.LagMs` counted that wait, back to the last
report. Reports come every 10 s, which leaves about 7 s for finalizing the whole queue at once. A storm a tenth the size read 9.5 s at that moment,
and 1.4 s once the wait was left out. At full size it now reads 10.9 s, probably the time to finalize that queue, and still a miss. The finalizer paces itself by the same figure, so it had also stopped resting just then.

Noting the deadline in the book at each seal would be exact, but changes what a released command stores. So the wait is derived from the stays.
