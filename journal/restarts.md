# What a restart loads, and what stays in memory

## Problem

With 25 million peers, Raft entries held 880 MiB while peers joined, since each snapshot took 7 to 10 s and a log stayed in memory until its next one. Announces that were refused for memory were logged too.
A node that had been away for 150 s loaded its twelve snapshots, and then fetched nine anew. After a restart of all, `/readyz` passed at 6.5 s and announces failed for 35 s more, because a replica can lead before it has loaded its state.

## Entries in memory

| option | verdict |
| --- | --- |
| Snapshots by the node's total of entries | No. They were already back to back. |
| Read old entries back from the log's files | No. It needs an index, a checksum for each entry, and reads on the path of a sync. |
| **Release applied entries past 128 MiB, and take a new snapshot for a follower that needs them** | Built. Leaders keep the same tails for followers as behind a snapshot, so the bound is 128 MiB and those. |

The log cannot move released entries out of an old file, so it keeps all later files until that group's next snapshot, which comes within five minutes. A rebuild may also wait for a new snapshot of each shard. Neither price was measured, nor the memory at full size.
In a test whose snapshots never end, six times the limit is logged, and no node holds over five quarters of it.

Snapshots free many of the log's files at once. All but four were deleted, and new ones filled with zeros seconds later, both between two syncs. The log now keeps as many as it has lately needed. That was not timed.

## Refusals

While a shard's memory is short, a `started` is first put to its leader as a query that rides on the beat, and is logged only if it would be taken. A newcomer that sends no `started` is still logged and then refused.
So is one whose query fails or takes 250 ms. At first the query had the usual 4 s and its failure was final, which a review showed could break the promise of an answer in 10 s.
Asking about every announce would double the wait of known peers just when the node is full. The leader could have sifted its own entries, but would then answer batches out of their order.

## Loads

A replica votes and acknowledges without its state machine, so its load can wait.

- A node whose log is over 10 s old loads a shard only once the leader's log has continued its own, or no leader is ahead. If a snapshot comes instead, its own is never read. In the simulator a node that was away for 25 s skips the load of every torrent shard.
- While no node is in service, each first loads the shards that it will lead, which are a third of them.
- A node is first ready only when every shard's leader has applied its log. A leader that lags later takes no node out of service, or an overload would take all.

Shards already loaded and replayed side by side, one for each core. A node that leads torrent shards now gives its followers' loads half of its cores, which was not timed.

Three nodes of two cores with 1.5 million peers were killed and started, on a shared machine, twice for each build in turn. Before, one was ready after 1.4 and 1.2 s, and every shard answered after 2.3 and 1.9 s.
Now those take 2.3 and 2.2 s, and 2.2 s twice. With 2 million peers on nodes of one core, every shard answered after 3.2 and 2.4 s before, and after 3.3 and 2.0 s now, when the first node is also ready.
So readiness is true, and at these sizes the order of the loads shows no gain. It is kept for the full size, where loading took most of 40 s, and where it has not been run.

## A power cut under load

The checker's five nodes, their front-end node and its clients shared three cores. Three power cuts were served after 4.5, 5.6 and 6.9 s, so the 8.5 to 9.4 s of an earlier run did not recur.
Announces were acknowledged again after 3.9 to 5.6 s. The cores were idle for the first one or two seconds, while processes started and replicas asked each other, and then full, with replay and the clients' retries over HTTPS.
With one disk empty, two more seconds pass idle, in which replicas wait for the last voter although it has said that it has nothing. That wait could go. It was left, since it is slack in the one protocol that guards against old disks.

## Two weak elections

These changes shifted what the simulator's seeds draw, and two tests failed. Both had passed by luck: of twelve other seeds, two and six were past their limits.

- **With syncs of 1 s, an election took 29 s.** A candidate stood again after three syncs. But its own write and a voter's can each wait behind a sync that is under way, so it made its votes void, term after term. It now waits for five.
- **With round trips of 3 s, shards stayed without a leader for 12 s.** Voters that still heard the old leader ignored the first choice's trial vote, and it then waited one and a half round trips. Repeating a trial makes no answer void, so the first choice now waits only after a real vote.

Of forty seeds each, none is now past its limit. The tests were not changed.
