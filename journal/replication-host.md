# One event machine for all of a node's Raft groups

## Problem

Three nodes of four cores should take about 100,000 announces a second, and the fault simulator must run the same
replication code from a seed. A commit in etcd raft costs about 9 µs and 124 allocations before any I/O, and a frame or a sync
costs more. So the work per announce has to be a copy, and everything else has to be shared.

## Shape

| option | verdict |
| --- | --- |
| `raft.Node`, with goroutines and channels for each group | Not built. It cannot be replayed, and groups would have to be merged again for the sync and the frames. |
| A pool of workers over groups, as in the large multi-Raft stores | Not built. It pays with thousands of groups a node. We have tens. |
| **One thread for all `RawNode`s, with the machines on executors** | Chosen. Its turns took 11% of one node's CPU in a profile at 20,000 announces a second, and all three hosts together cost 1.4 to 1.6 µs an announce at 100,000. |

The batch is the unit of everything: one deadline, one map entry, one retry and one buffer of replies. A command has the
same length-prefixed form in a batch, a frame and an entry.

## Measurements

Costs are `BenchmarkCommand`, three runs each on a busy machine. Latencies are simulated. Each alternative is a one-line edit.

| choice | without | with |
| --- | --- | --- |
| One batching cadence for all groups, up to 4 ms (without: a turn every millisecond) | 4.3 to 5.0 µs, 46 allocations | 1.4 to 1.6 µs, 8 allocations |
| No empty appends to tell a shard's followers the commit index | 1.5 to 1.9 µs, 4 messages an entry and follower | 1.4 to 1.6 µs, 2 messages |
| Telling Raft that entries are stable before they are synced: p99 with 500 ms syncs on a node that leads | 949 ms | 6.9 ms |
| Campaigning in the roster's order, 200 ms apart: slowest announce when a leader loses power | 2.05 s on the sixth seed | 1.17 s over 20 seeds |
| Giving a leader up after 300 ms once its connection has broken | 1.17 s | 0.47 s |

The third row was the surprise. `AsyncStorageWrites` lets a leader replicate while it syncs, and we expected that to take its
disk off the path. It does for the commit, but the library applies only entries that are stable locally. Stability and the
acknowledgement are separate messages there, and only the acknowledgement counts toward a majority. So the host returns the
first at once and holds the second. Moving leadership off a slow disk would have been the other way; we do that too, but it takes
seconds to be sure that a disk is slow.

## Smaller choices

- **Election timers are ours.** The library draws from `crypto/rand`. Followers are never ticked; the host calls `ForgetLeader`
  and `Campaign`. Silence is measured in time during which the node ran, which is what keeps a starved machine from holding elections.
- **Retries are fenced.** Idempotence is not enough: a late copy of "set the passkey to A" would undo a later B. Each attempt names a term
  and has a rising number, a leader takes attempts only in order and in that term, and only the last attempt's answer counts.
  Remembering replies in the replicated state would give exactly-once, at the cost of a table in every snapshot.
- **A bad clock stamps with the median, and does not refuse.** Refusing was the plan. With one node dead and the other two
  disagreeing, neither has a majority for its clock, and the cluster would stop over something that can only delay windows.
- **The roster states intent only.** Membership lives in each group's own log. Keeping it in the roster would make every shard's
  repair wait for a second group's majority.
- **Single changes, not joint consensus.** Add a learner, promote, remove. While a dead voter is being replaced, four voters
  need the same three that a joint configuration would lean on, and there are fewer states to get wrong. That was wrong:
  see [replacing a voter](replacing-a-voter.md).

## Known costs

A snapshot paused its replica's machine for about 50 ms with 2 million peers. [Snapshot stalls](snapshot-stalls.md) has how that ended.
A node that cannot reach a leader does not relay through a third node; leadership moves instead, which takes 1.7 s.
[One slow disk](slow-disk.md) has what the first run on separate machines corrected.

## What the layer costs

Measured before feature levels, on a busy 32-core AMD EPYC virtual machine. The replication layer alone, with 100-byte commands, 330-byte replies and machines that do nothing. CPU is for all three nodes
together. It is one run of `GOMAXPROCS=6 go test -run - -bench Submit -benchtime 1x ./internal/cluster`.

| commands a second | CPU for each | p50 | p99 |
| --- | --- | --- | --- |
| 1,100 | 866 µs | 1.0 ms | 5.0 ms |
| 20,000 | 64 µs | 4.8 ms | 12.6 ms |
| 100,000 | 13 µs | 7.0 ms | 15.2 ms |
| 400,000 | 5 µs | 7.5 ms | 18.1 ms |

The cost is in rounds of messages and syncs, and hardly in commands: about one core for the whole cluster when it is quiet, and
1.3 from 20,000 to 100,000 a second.
