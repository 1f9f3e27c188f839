# Snapshots that do not hold up a shard

## Problem

A shard encoded its whole state between two commands. `BenchmarkSnapshot` and `BenchmarkStorm` put that at 25 to 31 ms for
a twelfth of 2 million peers, and 58 to 99 ms for a shard with a 60,000-peer storm, on a busy machine. A shard snapshots
once it has logged about as much as its last snapshot held, so in a storm that is every ten seconds or so. Close to 1% of
the time is enough to move p99.

## Options

| option | longest stall, ordinary / storm | verdict |
| --- | --- | --- |
| Encode in place | 31 / 59 ms | The first design. |
| Copy the large flat slices, and encode the copies on another goroutine (commit `d12384b`) | 23 / 33 ms, and up to 49 / 65 ms in a loaded node | The second. It also left a copy of the shard to the collector, and compressing then held a processor for 90 to 370 ms. |
| Copy a swarm when it is first written | not built | The storm's swarm is written at once. It is 11 MB of records, and up to 50 MB of fingerprints. |
| Snapshot less often on the leader, whose applies alone are waited for | not built | The entries stay in memory meanwhile: about 200 MB more at four times the spacing. |
| **Encode the live state piece by piece, and encode a record early if a command is about to change it** | 0.5 / 2.2 ms | Chosen. Nothing is copied but a swarm's open claims, and the bytes are the same as before. |

`Freeze` returns an iterator, so the core stays without goroutines and the host decides when the next piece is made. It takes the
group's lock for each, and streams it into the compressor, which rests whenever others want the processor.
A snapshot now takes 0.3 s instead of 0.1, and a storm's up to 1.5 s. Nobody waits for it.

## The wrong guesses

We expected the second design's copy to take 3 to 5 ms, since 21 MB is little for `memmove`. It was spread over 12,500 allocations and took
about 10 ms. Walking the swarms and their books, which cannot be copied flat, took another 7 ms.

We had then turned down every design with a write barrier, because one missed barrier corrupts a snapshot silently. But a missed one
is easy to make loud: see below. Swarms are reached for writing through two functions, and records through one.

The first version of the third design (commit `2ecdad3`) still joined the pieces in one buffer. In a storm each snapshot outgrew the
last, and growing the buffer held a processor for 39 ms. The file's second record lost its length so that it can be streamed.

## The directory

An import of ten times the community took p99 to 1.1 s. We suspected the snapshot alone, which copied 5.5 million rows at once. Reading the code showed two more
copies of that size, both under the lock that every announce takes: `append` growing a table, and an index doubling. The tables are now pages that are copied on
write, and each index is 256 small ones. Any row that a command reaches counts as written, so there is no barrier to miss. Reserving room before an import would have
been less code, but it only moves the copy.

## What guards it

`TestAFrozenShardIgnoresEachCommand` freezes the shard before every command of a log that has all kinds of change, and requires the
pieces to equal a snapshot taken at that moment. It does so once with no piece made yet, and once part of the way through.
`FuzzApply` does the same for commands that nobody thought of, and the fault simulator compares replicas' snapshots byte for byte.

The second design's test passed while no real node froze anything. `Freeze` is an optional interface, and the runtime wraps each machine in
a type that hid it, so the host fell back to encoding in place. A review found it by reading. The wrapper now forwards it, and
a test of the runtime requires that a hosted shard comes in pieces.
