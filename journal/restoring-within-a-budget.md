# Restoring within a node's budget

**The problem.** The largest site's continuous backup took 11,853 MiB to restore, on machines of 8 GiB ([J23](bugs/J23-a-restore-needs-more-than-a-node.md)). With more nodes than replicas, a node's machine need not even hold one copy of all shards.

## Options

| option | memory | why, or why not |
|---|---|---|
| Keep all shards loaded, and move only history and snapshots to disk | A node that holds every shard | The report's remedy. It fails once there are more nodes than replicas. Not built. |
| Read the segments once for each shard | One shard | Every segment has all groups, so 24 shards would download and decrypt the log 24 times. Not built. |
| **Sort the log by group on disk, and replay a few groups at a time** | Up to four groups | Chosen. The log since a base is about half as large as its snapshots. |

## What had to be untangled

The replay went in step, since three things tie the groups together.

- **A ledger may take only batches that its sources have sealed.** So the torrent shards go first, and the ledgers need only their last numbers.
- **An outbox must get back what its ledger lacks,** which is not known until the ledgers have run. I first worked out a lower bound for each cursor. It needed special cases for leaderless shards and for splits. Writing every sealed batch to disk needs none, and serves a salvage too.
- **Splits apply in the order of their numbers.** A shard that has to wait is put back on disk, so each split costs one more load at most.

A salvage opens the log without its entries, and reads one group's at a time. It keeps the directory and the member shards loaded, since its sentences compare them.

## Measurements

One node with 4 million idle peers and 200,000 that trade, 24 shards, on 4 cores of a shared machine. These are single runs, so the times are only rough.

| | 0.7.0, by the tester | now |
|---|---|---|
| `restore` with a budget of 2,000 MiB | 2,190 MiB | 1,649 MiB and 14 s, of which at most 883 MiB were live |
| `salvage` of that node | | 978 MiB and 19 s, with at most 355 MiB live |

With 25 million idle peers and the same 200,000 that trade, `restore` took 1,706 MiB and 33 s, with at most 889 MiB live. The node had needed 3,807 MiB, and its budget was 7,372. That log was far lighter than the 50,000 announces a second under which 0.7.0 took 11,853 MiB, and the restored cluster was not started.

The collector uses the room that the budget leaves, so the live heap is the figure that matters. I had guessed that the torrent shards would make its peak. They took about 200 MiB. The peaks were 32 segments that were fetched ahead, which are now bounded in bytes, and the member shards. By reading, most of the latter is the archive's buffers, which are bounded.
