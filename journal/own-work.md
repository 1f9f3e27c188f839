# Healthy nodes that were found sick, and the choked leader

[The first design](sick-nodes.md) left two faults. Healthy nodes were found sick during imports and preloads, after a restart and on three sites. And a leader
on a link of 5 Mbit/s once left a p99 of 2.2 s, with up to nine changes of leader for six shards.

## A node's own work

All the false verdicts had one shape: the node really was slower than the others, because it had work that they lacked. The directory's leader fills its own link with
an import, and a restarted node restores every shard at once. Moving its shards cannot help, since the work is either over soon or follows them.

| option | verdict |
| --- | --- |
| Longer or higher thresholds | Stalls already take 8 of the 10 s allowed, and an import lasts a minute. |
| Excuse a node that moves more bytes than the median | The storm's leader does too, and it is the one that matters most. |
| Limit the directory's entries in flight, so that no queue forms | A copy on a stuck disk follows only as far as that limit. |
| Excuse any node that uses half its cores | At the tenfold peak all do, and a pause would go unnoticed. Kept only with a check that the process did not stand still. |
| **Each node says when it does bulk work, and those seconds are left out** | Chosen. Followers tell an import from their own log, since the leader's word would wait behind it. |

The price is that a node which falls sick during an import or a rebuild is found only afterwards, unless its link has a backlog and another node does the work.

Real clusters on a starved machine then showed more ways to stand out, three of them made by these changes:

| seen | cause | change |
| --- | --- | --- |
| All three nodes waited 160% for a processor, and one was found starved | A saturated node reported no wait, so the one just under half its cores stood out | The median takes every node's figures. Only the verdict is excused. |
| On three sites, all starved alike, the two nearest were found to stall | A long link is allowed one more round trip, so it hid the stalls that the short one showed | The median also counts half of what a short link would have |
| One simulated seed in twelve, with 3% loss everywhere | A link counted as lossless until it had three lossy seconds | The median takes the plain share, and a verdict needs 12 repeats |
| All three were a second behind, and one was found to have a backlog | The other link had been prompt for a moment | It must have been prompt for 3 s. Delay is held against the median link's worst second too. |

## The choked leader

We reproduced it with a token bucket on one node's interface. The shards had no leader that could commit for 3.7 s, and their backlog took as long again to apply, so
announces were acknowledged up to 7.4 s late. A dead leader costs 1.2 s. The difference is that frames kept trickling in, so no election timer ran out until the link broke.

Probes show such a backlog within a second. After a pause or a lost segment the overdue echoes come all at once; in a backlog frames keep coming while the echoes stay
overdue. That is now checked on every tick, and the followers vote at once. The leaders were gone after 1.1 s, and the last of six after 1.6.

Four smaller faults came out with it:

- **The extra changes of leader,** as we read the code. Whichever follower won first was then relieved by the other, for the roster's order, if the verdict had not yet come. A stand-in now keeps a group until its first choice is back.
- **`/readyz` passed in 4 of the first 12 seconds.** The others' findings waited in the same backlog, and each broken link ended the withdrawal. The node now tells from its own probes.
- **The status said "does not answer"** whenever the link broke, and advised a restart. It now keeps the diagnosis through 10 s of silence.
- **Catching up held the healthy leader's loop for 114 ms,** probably by encoding 16 MiB for the follower in one turn. Shards now have 2 MiB in flight. On separate
  machines the loop once stood for 267 ms during the fault itself, so a sick follower with a full link is now sent no shard's entries.

**The generator.** Some runs still had 12 s through a healthy node, for as long as they lasted. That node's own timings showed nothing over 100 ms, and it had no announce in flight.
We first blamed generators that shared a machine, but it happened on separate ones too. During the stall the generator had opened so many connections that it spent its cores on
opening and closing them, and it never caught up. It now bounds them. The 2.2 s may have been the same; its logs are gone.

The simulator's test of a choked link was once reported to fail, and no output was kept. It passed 340 seeds before these changes and 2,100 after the first of them, so the cause of that failure is not known.

## A full disk

A node could not start on a full disk, and it exited if reopening its store failed. That happens when a disk shows space but takes no write, as under a quota. Reading the code showed a third
fault. Its copy of the directory followed the leader without acknowledging, and Raft repairs a follower only through acknowledgements. So after a change of leader it could fall behind for good.

| option | verdict |
| --- | --- |
| Open the store read-only | It starts, but its copy is behind from the first moment, which is the third fault. |
| Have the leader feed such a copy outside Raft | A second replication protocol, with its own snapshots. |
| **A store in memory, whose replicas join as learners** | Chosen. It is the path of a wiped disk, stopped before the promotion. |

We had rejected the last because of the directory's archive. But an archive that claims to be beyond every entry is sent nothing and writes nothing. The replica always
reports that it lags, so even a leader of the last release will not promote it. It also answers no question from a recovering peer, since its disk may hold what that peer has lost.

A node whose disk fills while it runs still keeps its copy until a barrier fails, since changing stores interrupts its announces. A node that started on a full disk was in service 2 s later.

One recovery had once cost a p99 of 1.1 s. We could not repeat that. By reading, a group could go back to a replica a second behind its log, and now it waits for one within 100 ms.
