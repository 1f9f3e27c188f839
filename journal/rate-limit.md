# One member's rate

## Problem

One passkey that announced 20,000 times a second under new peer ids took the others' p99 from 10 to 957 ms, and 5,000 large scrapes a second took it to 232 ms.
[Admission](overload.md) bounds what a member has in flight, but only once the node is already behind. A limit has to spare a seedbox of 50,000 torrents,
which on a restart sends up to 400,000 announces as fast as it can, and never resends a `stopped`.

## Options

These were weighed by calculation, and only the last was built.

| option | verdict |
| --- | --- |
| One token bucket with a burst that holds a restart | A flood spread over three nodes would pass whole for a minute. It would also use up the tokens for the member's own stops. |
| Delay what is over the rate, and refuse nothing | libtorrent gives up on its stops 5 s after it is told to quit, so a delay loses bytes too. |
| A bucket for each member and torrent | That is state for 2 million peers on every node, or a sketch that ordinary traffic saturates. |
| **A small everyday bucket, and behind it a large reserve of which one torrent may use little** | Chosen. Repeats are counted only for members who have emptied the first, which is almost nobody. |

Stops and completions have a reserve of their own. The buckets are a count-min sketch of two rows, so they need no lock, eviction or pointer.

A flood that names 200,000 different torrents passes until its reserve is empty, because nothing tells it from a restart. It costs what as many ordinary announces do.

Over TLS the handshake is the cost, and it comes before the passkey. So a refusal marks the address, whose connections then wait behind all others. They are
not refused, since a proxy or a carrier's NAT puts honest members at the same address.

## Wrong guess

We expected a refused scrape to cost as little as a refused announce. In the first trial, on nodes of 2 cores, floods of announces and of scrapes took the others' p99
from about 100 ms to 187 and 525. A scrape of 100 torrents is 7 kB, the first read took 1 kB, and so each got a goroutine and a place in the poller. The
port now reads on after a full buffer.

We also took the announces that pass the limit to be ordinary ones. The next section shows that they were not.

## A flood past the quota

One member's first flood of new peer ids left others' p99 at 18 ms. Its second got 5% of their announces refused, although the limit turned 87% of the flood away.

The first guess was the walk over a member's 4,096 records. The profile of `BenchmarkNewPeerIDs` showed something else. Past its quota, every new peer id took over one record, whose history grew
to its bound of 128 KiB, and each further id searched all of it: 370 to 640 µs. Reading the code then showed that the first guess was right too, for a flood that also changes its port, and that one
peer id could do the same harm with new keys or low counters. So there were two costs to bound.

### Searching a long history

These were weighed by calculation, and only the last was built.

| option | verdict |
| --- | --- |
| A smaller history, or forgetting entries without bytes | A forgotten history counts low, so an honest client that restarts thousands of times would lose bytes. |
| A rate limit for each member and torrent | It bounds one torrent, but a member can grow a history on ten. |
| Charge the member's bucket for the work that an announce caused | The answer comes a hundred announces late, which is a stall of 60 ms. |
| Exact maps, or a sorted copy of the entries | 40 to 130 bytes for an entry of 8. The flood would then take 240 MB an hour or more, a worse fault than the first. |
| The same under a cap on memory | A flood on more torrents than the cap holds would rebuild an index for each announce. |
| **A Bloom filter for each 128 entries, outside the replicated state** | Chosen. It takes 9 bytes an entry, costs little more to build than one search did, and changes no result. |

The core has no randomness, so a filter's seed is the number of records that the replica has written, which a client cannot know on a shard that has anyone else to harm.

### Walking a member's records

A dozen places walk them. An index for each would have been a dozen things to keep current, so the chain is short instead: 64 beyond the listed peers. The rest go to the cold log, which now takes
aliases too. Forgetting an alias was considered and is wrong: two replays under forgotten ids look like one client that went on.

| µs for an announce past the quota, on a busy machine | before | after |
| --- | --- | --- |
| New ids at one endpoint | 370 | 8 |
| New ids and endpoints | | 9 |
| A new id for each announce, with running totals | | 39 |
| Old ids again | | 9 |
| One id and new keys | | 4 |

### Listed peers and the quota

Past the quota a listed peer kept its record, so one member could list 64 peers on every torrent. Taking over a listed record would make two honest clients take turns with it, and each turn
counts nothing. So restarts now stop using the quota at three quarters, and the rest is for live clients. Only a member with 100,000 further live peers loses bytes.

## A burst of scrapes

A flood of scrapes took others' p99 to 60 ms, though 98% were refused. By reading, the cause is the burst that a seedbox needs: a thousand scrapes of 100 torrents, each a query to
every shard, within a sixth of a second. A smaller burst would refuse the seedbox, so the burst stays and waits its turn, 200 torrents at a time.

## Clients that take turns with a record

The black-box check then lost a third of one member's bytes, with no fault. Its twelve clients drew 85 peer ids a second on one torrent, which used up that shard's share of the quota in five minutes. Only four
of a member's records are reassigned, so live clients took each other's, and each turn began from a new base. We had believed that this took 100,000 live peers, and had tested only two.

| option | verdict |
| --- | --- |
| Reassign as many records as there are live clients | Each new id searches them all, so a flood would cost 16 times as much again. |
| Answer "try again" when only live records are left | No acknowledged byte is lost, but it is the seedbox lock-out again. |
| **Give a returning peer its marks back** | Chosen. They are an entry in the history, which is searched anyway. |

The first version looked the marks up under the announce's key. A review showed at once that a client with two keys then counted twice, and so did a replay of a numbered client's earlier run.
So a reassignment now notes the marks and the last `seq` under the peer id alone. The same review then found a delayed request of the run before, so a peer that has just restarted
gets its record back only after the grace, and what it sent meanwhile is remembered. A run that ends within that grace is lost. `TestManyClientsThatTakeTurnsWithRecordsAreCountedOnce` is exact with 12 and 100 clients, with replays,
with `seq`, with a spent quota, and after the histories have overflowed. An announce past the quota takes 5 to 21 µs.

## The limits as built

A member may send 500 announces a second, with a burst of 5,000. Beyond those it has a reserve for `stopped` and `completed`, and another for the rest.
Each holds 200,000 and refills at 100 a second, and one torrent may use each 16 times in 5 minutes. Scrapes may name 500 torrents a second, with a burst of 100,000, 200 at a time.

Counters are cumulative, so the next announce carries the bytes of a refused one. For 10 s after a refusal, the address gets TLS handshakes only when nobody else waits.
