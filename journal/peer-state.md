# Peer state: in memory, or in Pebble

## Problem

Each node holds 2 million peer records in 1 GiB, reads and writes one for every announce, and draws 50 neighbours for a third of
them. The aim for CPU is about 110 µs an announce for all three replicas, of which HTTP takes half.

## Both were built

Commit `7a4afdf` holds the Pebble store and the comparison (`internal/load/pebblepeers`). It uses the same counting rule, keeps
listings under a key range for a random seek, and has no write-ahead log. It books no claims, so it does less than the shard.
2 million peers in Zipf swarms, then 2 million random announces; 2 threads of a shared AMD EPYC host, two runs each.

| | CPU per announce | p99 | peak resident | written per announce |
| --- | --- | --- | --- | --- |
| **memory** | 2.7, 2.6 µs | 7.7, 7.7 µs | 572, 566 MiB | only snapshots |
| Pebble, 512 MiB cache | 20, 21 µs | 56, 58 µs | 518, 522 MiB | 245, 240 B |
| Pebble, 64 MiB cache | 53, 53 µs | 135, 137 µs | 121, 120 MiB | 245, 245 B |

Memory won. Pebble saves memory only at 160 µs for three replicas, which is more than the whole aim, and at 1,100 announces a
second it would write 23 GB a day. What memory gives up: snapshots, which take [some care](snapshot-stalls.md), and a restart reads them all.

## Layout

The collector must not trace 2 million objects, so each swarm is one array of pointer-free records. One array for the whole
shard was the first idea. Per-swarm arrays won on paper because a snapshot is then a walk in order, a peer list reads one region,
and no result can depend on which slots happened to be free.

The estimate was 184 bytes a peer and some slack. The first measurement was 269, and a node's live heap was 800 MB. The record
was only two thirds of it. These changes brought it to 204, and later counters for audits to 209:

- IPv6 endpoints moved to a side table.
- An open-addressed array of record numbers replaced each swarm's Go map.
- Amounts that are only compared keep their leading 26 bits, and a quiet spell became one flag.
- Arrays grow by a sixteenth, not an eighth.

[Packing the counters](steady-memory.md) then took the record from 144 bytes to 104, and a peer from 212 to 172.

Writing hashes in bulk, with a buffer of the right size, took a storm's snapshot from 254 ms to 80. An ordinary snapshot did not
get faster: its profile is flat varint work. Copying the arrays raw would be quicker, but 1.7 times the size and tied to one byte
order and layout, and was not built.

## A mistake

Keeping an expired swarm for the sake of its seeding time made state grow with every torrent ever seen. The test that runs four
weeks caught it. Then only two totals stayed, 26 bytes a torrent, and the test passed only while a shard's other state was large beside them. When that
shrank, the test was given an easier workload, which was the second mistake. It has its first one again, and the seeding time now goes to the archive.
A torrent that was ever snatched still keeps its count in memory until it is deleted, as it does its row in the directory. Every announce's reply
shows that count, and Apply cannot read the archive.
