# Usage in place, and why members' reads were late

## The problem

In a cluster that had run for 150 s, the ledger took 14 µs of an announce over three nodes, and windows 10. Members' reads had a p99 of 90 to 220 ms. The aim for those two and the archive together was 12 µs, and 50 ms.
**Reads met their aim in the runs below. The CPU did not: it is about 20 µs.** Resident memory did not fall.

## The whole

4fbd3d36 took turns on a quiet EPYC machine with the same commit plus changes 1 to 6 and [the archive's](archive-by-group.md). Three nodes of 4 cores took 100,000 announces a second from 600,000 peers, over kept connections.
Windows of 4 s and an interval of 6 s brought verdicts within half a minute. The figures are for the last 12 s of 36. In the first round the host was contended, and both builds lost announces, 103,525 and 103. No total was wrong.

| | before | after |
| --- | --- | --- |
| Ledger, µs | 10.6, 10.9, 11.2 | 7.3, 7.7, 6.5 |
| Windows, scoring and outbox, µs | 13.2, 9.3, 9.7 | 10.4, 9.5, 10.2 |
| Archive, µs | 4.3, 6.1, 5.0 | 3.6, 3.4, 3.3 |
| All of an announce, µs | 113, 84, 88 | 99, 80, 78 |
| p99 of reads, ms | 499, 59, 56 | 165, 22, 24 |
| Slices over 2 ms | 1,158, 265, 180 | 299, 119, 142 |
| Resident, MiB | 1,604, 1,689, 1,612 | 1,683, 1,638, 1,767 |
| TB credited at the end, of 3.12 | 2.55, 2.54, 2.47 | 2.46, 2.50, 2.46 |

The last row may mean that verdicts come a little later. Their delay was not measured.

## The changes

Figures here are from shared cores. Most are from a replay of the member shards' recorded log, for 4.4 million announces. After each change it gave the same rows and snapshots, by checksum.

1. **A usage changes a tab.** The totals that usage adds to, and the part of the storage tally that seeding moves, lie in a fixed struct. Whatever decodes an account adds its tab, so snapshots are as before.
   Verified seeding time follows from the total alone between two draws, so it can be added late. Members are found through slots in place of a map, and fetched 64 ahead. Together, usage took 0.9 s where it took 2.5.
   A tab takes 120 bytes for each active member, and a snapshot must encode the accounts that are behind, which took 0.4 s more.
2. **A read no longer waits for the collector.** Every long wait of a read began at a multiple of 3 s, the collections' beat. A job that rested for the collector kept its place in the lane for 8 ms, so a member shard's leader got one slice in 8 ms.
   The rest now ends when such a job waits. On nodes of 2 cores, the p99 of a read's wait for its shard fell from 111 to 42 ms, in one run each. Reads as a whole still had 144 and 186 ms in those runs' last 16 s, when the nodes were full.
3. **Short pages** (level 6). A read waits for the page of findings that is being judged, which was 2,048 and took 14 ms of CPU. A leader now asks for 384, if its quickest round trip took under 5 ms, and for the first 3 s of a turn.
   f494052c took turns with and without them on the quiet machine, at 130,000 announces a second with 6 s windows. In the last 18 s, the p99 of reads was 30, 31 and 39 ms against 169, 108 and 74, and that of announces 51, 44 and 41 against 98, 89 and 46.
   Slices over 2 ms halved, and the bytes credited by the end showed no difference. The first run without them was on a contended host, and a time limit cut off its check of totals.
4. **The outbox reuses its buffers** also when a batch leaves usage behind. From about 80,000 announces a second it had grown a new one for each batch, which was 14% of a node's garbage.
5. **The inbox keeps a finding's bytes as they came,** where it encoded them again. That was 0.35 s of 6.2.
6. **A record's takers have no pointers.** The replay's garbage fell by 11%, and its time did not change.

## What failed

- **Fewer writes in `codec.Bits`:** one for both parts of a Golomb code, and a short way for single bits. The replay took 6.70 s against 6.80, side by side, which is noise. A finer measurement later showed about 1%, and it went in.
- The first guess for the late reads was long commands alone, and with short pages the waits were still over 100 ms. Logging each job's start and length showed the beat at once.

## Set aside on paper

- **Whole records in place.** Decoding and encoding are a third of judging, or about 1.5 µs. But a record with its 16 takers would take over 1 kB, where it takes about 220 bytes, and so 300 MB more for 400,000 members.
- **Judging on the leader alone** would save about 2.5 µs. It would add each account to the log, and the holds and free copies that a finding moves, and replicas would no longer check each other.
- **Reads ahead of queued commands.** A leader that has applied an entry of its own term could answer from what it has applied. But reads share their batches with the finalizers' long queries, so they need a kind of request of their own. This is the next step if reads are late again.

## What is left

A finding is still encoded or decoded thirteen times on its way, and packed three times. The scorer takes about 3 µs on the leader, of which a quarter is allocation at some forty places. No single one of these is over 0.5 µs.
Resident memory is the live heap and up to 1 GiB of garbage, [by choice](rare-collections.md). The ledger holds about 630 bytes for each active member.
