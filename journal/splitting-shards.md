# Splitting torrent shards while they serve

**Superseded in part** by [unsaved-children.md](unsaved-children.md), which shortens the wait.

The number of shards was fixed for a cluster's life. A site that outgrew it had to move in again without its history.
A shard also acknowledged any hash that it was sent, so no caller could have been told that a torrent had moved.

## Does the number of shards change a verdict?

I expected not, and the first test said that it does. On a simulated half day of 250 members, 19 verdicts differed between one shard and twelve, and 23 between one shard and eleven splits. Every standing was the same.
Comparing the windows' inputs field by field gave three causes.

| cause | what was done |
| --- | --- |
| A member's findings of one moment are judged in the order in which their shards deliver them. That moves its allowance from one torrent to another. | Nothing. A cluster fixes no such order with any number of shards. The test delivers by torrent, and then every verdict, credit and reason is equal. |
| An outage begins at each shard's own last entry, so its start differs by up to a tick. | Nothing. The test has no outage. |
| A storm's draw is seeded from the shard's count of announces, which I had reset in the child. | The child keeps the count, and subtracts it only in its statistics. |

## The map

| option | why |
| --- | --- |
| A residue and a modulus for each shard, in the roster | A moved announce would wait for the roster to commit, and for good if that has no leader. |
| Linear hashing, so that the map is one rising number | Chosen. Any evidence of a committed split will do, so each frame carries the number. The cost is that shards split in a fixed order, and one that is down holds the rest up. |

A read of all shards could miss a child that its node had not heard of. I first meant to wrap each query in the caller's version. But the number arrives in the same frame as the answer,
so it is enough to read again when it has changed. That covers every `GET` of the API in one place, also those that are added later. Commands still check each hash, since they would change the wrong shard.

## Starting the child

The child's members are the parent's, so its replicas need ids that nobody has agreed on in a message. Three cases decided how.

- **A disk from before the split applies it again,** and would vote under an id that has voted. Starting every child in doubt is safe, but then no split could be made with one node of three down.
  So the entry names each node's spell, a random number that lasts as long as the restart marker vouches for the disk. A child whose spell matches is new, and any other starts in doubt.
- **A node is away, and passes the split by a snapshot.** As an empty replica it could not vote, so losing another node just then would end the child while its parent lived. It now starts a stub, which votes and has no state. That needed no new rule, since it is a replica below its floor.
- **The parent drops that node before it is back.** I had missed this. The first 100 seeds of the simulator passed, and seeds 271 and 295 each left a child without a majority for good. A removed replica now starts its stubs before it gives up, and seeds 250 to 1,049 then passed.

Waiting until every voter is up would have avoided the last two, and would keep an operator from splitting while a machine is broken.

## The wait

The child's state goes through the snapshot's encoder, so that new state in a swarm needs no second piece of code. The price is a wait that grows with the shard.
These are single runs of `lanternhold bench` at 1,000 announces a second, with three nodes and the generator on three cores of a busy machine. No announce was refused, and every total was exact.

| shard | longest wait at first | with the two changes below |
| --- | --- | --- |
| 167,000 peers, the size at 2 million on 12 shards | 0.79 s | 0.81 and 0.59 s |
| 1 million peers on 200,000 torrents | 3.1 s | 1.8 s |

The first snapshot had been written as background work, which rests, and after a flush of the whole archive. It now does neither. Its buffer is also sized by a sample. I did not measure the two apart.
At the smaller size about 0.15 s goes to encoding and 0.2 to 0.4 s to loading and saving. The election takes about 10 ms, since the parent's leader campaigns at once.

So the target of one second holds for shards of the usual size, and not for those of the largest site. That would need swarms to be handed over in memory, and a child that serves before its snapshot is durable.

## Backups

A continuous backup would have ended its run at each new group, and left a gap until the next base. It now follows the child from its first entry, and a restore applies the split.
A tester found that a cluster restored from a file could not split for five minutes, because its snapshots held that backup's own lease. A restore now drops the leases.

A restore can multiply both numbers of shards. Each new shard is then part of one old one, and keeps its cursors and feed positions, so the site's feed cursor stays exact.
Lowering a number would have to merge clocks, tables of user agents and feed positions, and was not built.

## The design as built

Torrents are placed by linear hashing, so the number of splits is the whole **shard map**. Every message between nodes carries it, and a shard answers "moved" for a torrent that it no longer has.
A read of several shards is made again if a split came to light meanwhile.

One entry in a shard's log splits it. Each replica encodes half of the swarms as the first snapshot of a new group on the same nodes. The parent keeps its log until a majority has saved that,
and a node that missed the split still has its vote in the child. The parent delivers all that it had queued, and a member shard takes the child's first batch only after that.

The shards split one at a time while they serve, also with a node down. The command returns when all have. If you interrupt it, the cluster goes on, and `cluster status` shows how far it is.
A split waits while `backup FILE` copies the shards, and while the next shard has no leader. The new shards then spread over the nodes by themselves.
