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

We also took the announces that pass the limit to be ordinary ones. A first flood of new peer ids on one torrent then left p99 at 18 ms, but a second by the same member, of
which 28,500 passed, got 5% of the others refused. It was not profiled. The suspect is work on the shard that grows with that member's records.

## A flood past the quota

This fault is open. One member's first flood of new peer ids left others' p99 at 18 ms. Its second got 5% of their announces refused, although the limit turned 87% of the flood away.

The first guess was the walk over a member's 4,096 records. The profile of `BenchmarkNewPeerIDs` showed something else. Past its quota, every new peer id takes over one record, whose history grows
to its bound of 128 KiB. Each further id searches all of that history for its key, which is 70% of the 640 µs that it costs. At the 1,500 announces a second that three nodes allow one member, that is a shard's whole core.

| option | verdict |
| --- | --- |
| A smaller history for a record that changes hands | It would cost about 80 µs at 16 KiB. But a forgotten history counts low, so an honest client that restarts thousands of times would lose bytes. A wrong total is worse than a delay. |
| Forget only entries without bytes | It mends this benchmark, and not a flood that claims a byte. |
| A rate limit for each member and torrent | It bounds one torrent, but a member can grow a history on ten. |
| An index of a long history's keys, kept outside the replicated state | It changes no total and no stored byte. The other 190 µs, mostly copying the history, would have to go too, since a burst is 15,000 announces. |
