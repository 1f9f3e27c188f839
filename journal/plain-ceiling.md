# Getting the plain ceiling back at feature level 2

## Problem

Level 2 took 6 to 16% more CPU than release `36a7eba`, and one torrent of 200,000 peers failed 30,000 announces a second. The goals are five times PostgreSQL's
rate, and 70% of that on the one torrent. Unless stated, figures are from three nodes of 4 cores with 15 s windows, on a 32-core EPYC (family 25).

A profile at 60,000 a second, on a busy machine:

| | share of CPU | of garbage |
| --- | --- | --- |
| The port's four system calls | 27% | |
| The ledger, with its priors | 11% | 42% |
| Sealing, scoring and accepting windows | 9% | 30% |
| Applying announces, with their lists | 10% | |
| Snapshots | 8% | |
| Marking and sweeping | 7% | |

`perf` put the system calls' time in TCP itself. A `close` carries the reply through the client's side of loopback, and is half of it. So fewer calls would save little.

## Less work

| change | before | after |
| --- | --- | --- |
| The ledger's rows lie in an arena. A usage rewrites the two ends of an encoded account, and a step encodes the record once, not three times | 13.3 µs and 12 kB for a claim and its verdict | 7.6 µs and 3.5 kB, both with building the batch |
| The ledger fetches 32 members' rows ahead | 7.8 µs | 7.2 µs |
| A storm's pairs and samples grow in pages | an announce took up to 56 ms, when one of them was copied | |
| A storm's list reads its contacts in tight loops, and a draw reads one cache line of a candidate | 7.6 µs of the leader's loop | 6.5 µs |
| Long lists of members are searched by interpolation | 2.3 s to score 200,000 members, even with the claims in order | 2.1 s |

The ledger went from 11% of a node to 7.6%, and its 400,000 rows left the collector's work.

The arena first took 744 bytes a member against 450. Accounts all grow together in a young cluster, and each left a slot in every size class on its way.
So it is copied afresh whenever a fifth of it is free. An append-only log would have needed that copy all the time.

**Previews stay.** A review asked for their removal, since they depend on the layout of a struct. With every other batch previewed in one run, an announce on the leader took
5.1 µs against 6.6 with spread traffic, and 6.5 against 7.8 in the storm. A stale preview can only cost time.

    go test ./internal/core/torrent -run - -bench Preview
    go test ./internal/core/ledger -run - -bench Shard

## Priority for announces

