# Zones and five replicas

## The problem

In a cluster of six, every pair of nodes held some group's majority. With one provider's two nodes silent, nothing was acknowledged for 85 s.
The plan weighed only load, and the number of voters was a constant.

## One placement for every level

The roster's commands compute the plan, so old logs must give old plans. The options were a frozen copy of the old balancer with a switch of level in the roster, or one
function of which the old one is a special case. We took the second: a node without a zone is a zone by itself. A digest of 10,000 random commands, taken on the release, pins it.
That also lets an operator name zones one node at a time, with no moment at which they are turned on.

An oracle tries every set of voters and every combination of them, for up to eight nodes. 1,500 histories of 40 changes agree with it. It showed two things.

- Single moves stop short of an even load once zones forbid some of them, first in history 82 (squared loads of 26 against 24). A search for a shortest chain of moves closes the gap. Without zones it finds none.
- The oracle's first rule was wrong. It counted only by how much zones were over their share, and so preferred C, C, A to C, A and a dead A. That gives one zone a living majority, which the plan had rightly avoided.

Second choices of leader are still greedy. With five replicas on six nodes, a lost zone can leave 4, 3, 3 and 2 torrent shards where 3 each is possible.
At the limits, 64 nodes and 512 shards, one plan took 0.2 to 1.9 s on busy cores.

## No rebuild into a majority

With one of three zones dead, its replicas could be rebuilt in the other two. That would restore the third copy, but two replicas in one zone could then acknowledge alone, and that zone's
loss would lose writes. Without the rebuild every write is in both remaining zones. So dead nodes count when the share of a zone is worked out, and only the operator can give a zone up.

The cost: of seven nodes that lie 3, 2 and 2, four of the 21 pairs leave 3, 1 and 1. Those are five nodes in three zones, and each group is rebuilt only to four living voters. The status says so.

## From three voters to five

| | |
| --- | --- |
| One voter at a time | A, A, B, C needs three of four, so it stops without A. Not built. |
| One joint step to the whole plan | A wiped replica would wait for every other copy to end. Not built. |
| **Swap one, or add or drop two** | Every step is checked against the zones. A test walks between all pairs of safe sets on eight nodes, with wiped disks. |

Going from three to five on six nodes copies 32 replicas, the least possible, and going back copies none.
Shrinking needs no learner, so it is the one step that a stale plan could take at once. It waits until the leader's roster is current.

## Where leaders sit

An announce costs the trip from the asked node to the leader, and from there to a majority. Each leader could compare that locally and hand over. But elections follow the plan's order, so a far
node would be elected first and then hand over, and nobody would even out the near ones. That was not built. The roster records the round trips between zones, and the plan orders by them.
A trip is the fastest link's fastest probe of 8 s, and is recorded after it has differed by a quarter for 10 s. With zones 20, 60 and 60 ms apart, a new cluster's 12 torrent shards were on the four near nodes after 14 s.
By the model that is 47 ms for an announce, against 100 under a far leader. That gain was not timed.

## Marking a zone dead

The first benchmark's status named only one of the two dead nodes as holding replicas. They had been marked one after the other, and the first one's replicas planned onto the second.
On their return the plan split them anew, and 14 replicas were copied for nothing. A zone's nodes are now marked together, and one that returns waits up to 30 s for the others. That copies none.

## What else assumed three

A leader counted as having its majority by its links to any nodes, which a cut-off zone keeps. The status called two differing replicas "no majority", and judged a joint configuration as one set.
History copies, backups, restores and salvage pick among whichever replicas there are, and needed no change.

## Measurements

`benchmarks/zones.sh`, with 100,000 peers and a TLS handshake for each announce. All nodes, the links and the generator shared three cores of a machine with a load of 60 to 140 on 32.
Each cell is p99 in ms, and the target after the loss is 110. No total was wrong.

| lost | a second | witnesses | before | longest wait at the loss | next 20 s | the 20 s after |
| --- | --- | --- | --- | --- | --- | --- |
| a zone | 500 | 800 | 772 | 1,485 | 170 | 215 |
| a zone | 500 | 20 | 159 | 1,352 | 117 | 113 |
| a zone | 200 | 8 | 99 | 1,275 | 99 | 94 |
| two of seven nodes, five replicas | 200 | 8 | 143 | 1,330 | 159 | 178 |

Wherever p99 was over 110, the generator was itself behind, and p99 was over 110 before the loss too. The full size, 19,000 a second on 24 cores, is not measured.

The black-box check first judged a loss by the gap between acknowledgements on its probe torrents. At 300 announces a second each probe is asked every 2.1 s, at each node in turn. So four dead nodes made a "gap" of 10.7 s
while none of 6,348 announces was refused. It now requires leaders and answers on the nodes that are left, and the benchmark does the timing.

## One run at full size

These are single runs of 0c111e8d on one machine of 32 cores, with 10 million peers and 19,000 full handshakes a second. No window finalized, and lost nodes were paused. Totals were exact.

| p99 in ms | before | with the fault | after |
| --- | --- | --- | --- |
| One zone of three | 156 | 153 | 249, 216 |
| Two nodes, with five replicas | 1,392 | 1,327 | 377, 753 |

The first misses its target of 110. It also showed no wait at the fault, so the leaders had probably left that zone already, since no client asked it. The second was overloaded before the fault, with the generator on two nodes' cores, and judges nothing. Its replicas were rebuilt unasked.

## Placement as built

The roster plans which nodes hold each group, by zones. Each leader moves its group toward that plan by joint consensus, and takes no step that gives a zone a majority.
Traffic between two nodes has three lanes, so that on a full link announces give way to what a majority needs, and catching up gives way to announces. Snapshots have connections of their own, and do not give way.

A zone holds at most one of a shard's three replicas, or two of five. That takes nodes in three zones, and for five replicas five nodes with at most two from each.
With fewer, the replicas are spread as widely as they can be, and the status says that no zone can be lost. Once the nodes suffice, a drain, a removal or a change to five replicas that would end this is refused.
Leaders avoid a zone from which announces would take a quarter longer, within about 20 s of a change in the round trips.

A dead node's replicas are never rebuilt into a zone that has its share, since that zone could then acknowledge writes alone. So with one of three zones lost, the cluster serves and can lose nothing more.
The same holds for five replicas if the nodes that are left lie three, one and one.
