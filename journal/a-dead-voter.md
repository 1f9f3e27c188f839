# A dead voter is suspended

## Problem

A rebooted replica cannot know that its disk is current, so it needs [the answers of a majority without itself](recovery-by-a-majority.md). With three replicas that is both others.
So while one node was dead, any reboot of another stopped its shards until someone vouched. One kernel update during a provider's outage stopped the tracker.

What clears a disk is a sound replica that has every commit. While the third voter is dead the other two have that, but neither can know it: the third may have come back, and committed with the rebooted one alone.

## Options

| option | result |
| --- | --- |
| Make the dead voter a learner in Raft's configuration | A prototype of six lines served through reboots, but 9 of 200 seeds stayed down. Two voters cannot replace one that has lost its disk. |
| The same, and the survivor fakes the lost voter's votes and acknowledgements | Rejected on paper. If that voter returns, its leader believes in entries that it lacks, and a heartbeat makes it commit its own. |
| The same, and the survivor forces a configuration on Raft | Rejected on paper. It must be undone from three states, two of them joint, and Raft refuses to leave a joint state that it is not in. |
| **Keep all three in Raft's configuration, and drop the dead one's messages** | Chosen. To Raft that is a lossy network, so every quorum is still a majority of the three. A takeover only stops the dropping. |

The first plan was the learner. What changed it was that the takeover is the dangerous half, and here it cannot break Raft, even on a false word.

Five voters are left alone. One reboot beside one dead machine already needs nobody, and to suspend a lost zone's two would let another zone's two commit alone.

## The rule

A and B are the partners, and C is dead. The leader logs a suspension once the roster has marked C dead, C has been silent for 30 s, and the plan has no other node for its replica.

1. A replica shuns C from when that entry is in its log, until it knows that a later one has been committed which ends it. It sends C no entries, asks for and gives no vote, and counts no acknowledgement.
2. It upholds the suspension in its answers, until the entry that ends it is in its log.
3. A rebooted partner that knows the suspension to be committed is cleared by the other's answer, if that upholds it. It takes that one's term and floor. It first waits 2 s for C, whose answer would show two old disks.
4. The leader ends the suspension as soon as C's node reports the replica. A change of voters ends it too.
5. A partner waives the suspension when the other's node says that it has lost the replica, or when the operator writes that node off. Once the waiver is on its disk, it neither shuns nor upholds.

## The proof

A has forgotten anything, and B nothing. B upholds a suspension that is committed.

A leader with the entry shuns C, and C never gets it, so A and B committed it. All earlier commits are then in B's log. C cannot be elected afterwards, since it needs a vote from one of them.
A stops shunning only when the end is committed or on a waiver. The end needs B's acknowledgement, so B would not uphold. A waiver needs B to be lost, and only one disk is.
So every quorum of A's since then had B in it. B's term covers each vote that A forgot, and B's log each entry that a forgotten acknowledgement can commit, since that needs B's own.

No fence and no second round are needed, since there is no third party. An A whose log lacks the entry does not shun C, but is below its floor, and so neither stands nor votes for C.

## Costs

| 40 s after one of three nodes died | before | now |
| --- | --- | --- |
| One or both survivors reboot | down until a vouch | serves 2 s after the start |
| One returns with an old disk | down | serves, and loses nothing |
| One returns empty, and then the dead one returns | serves | serves |
| A second dies or its disk fills or hangs, and then the first returns without a reboot | serves | **down until the second is back, or is written off** |

The last row cannot be had together with the first. If A could commit with C unknown to B, B could not clear A.

A survivor does not go on alone beside an empty node and a dead one, although it has every commit. Nothing could be acknowledged on two disks until a rebuild, and that case needed a salvage before too.
So an old disk that its leader or its restart marker finds out is given up, and the shard is then down until C returns, as it was before.

## What failed

- **A child waited for its parent's suspension to end.** A parent changes no member until its child has a leader. The child's partners had rebooted and needed C, which needed the parent's log. That was 1 of the first 800 seeds. The end of a suspension no longer waits.
- **Raft sends an entry before it hands it over for storage,** so the suspension would have reached C. The model shows that C can then be elected and commit with one partner. The leader now notes the entry before it proposes it.
- **The first random fault did not catch a build that shuns nobody,** in 75 seeds. It brought C back before it cut a partner off, so the suspension always ended first. It now also does the reverse, and a scripted test has that history.

## What the review found

The proof was read against the code by a model that had not written it, with scripts of splits, replacements and full disks beside a suspension. Nothing was lost. Three faults kept a shard down, or asked for the wrong repair.

- **A node that was yet to inherit a child passed for having lost it.** A disk from before a split has no replica of the child until the parent has caught up. Its heartbeats named the child's members meanwhile, so the partner waived, and could not clear it. They now leave such a child out.
  Its test first allowed 7 s until service, which was a guess, and failed. The parent's wait, a slow save, the child's wait and an election take longer, so it allows 9 s, and 4 s for a disk that is current.
  That also closes a gap in the proof: a stale heartbeat of a sound node, from just before it started the child, could have caused a false waiver.
- **A write-off freed only the shards that waited at that moment.** Those that the survivor had led wait up to 2 s later, and a child that the dead node has missed only once its parent serves. It now waives all that have that partner, and is refused wherever a vouch is.
- **The status asked for a vouch during the wait of 2 s,** after any reboot of over 5 s. Counting from the node's start was tried, and was still wrong for a child. The two partners now go by what is upheld.

Two gaps of under a second are left, in which a reboot needs a vouch as before.

| gap | option | why not |
| --- | --- | --- |
| A child is suspended 0.4 to 1 s after its split | It inherits the suspension | A waiver would then have to be right before both partners have stored the child. It is not if the parent has stopped on a panic, and the model has no splits. |
| A swap of voters ends the suspension when it is logged | Uphold it through the joint configuration | The entry that leaves that has the same gap. |

The first gap is longer after a restart, since a leader must itself have heard nothing for 30 s. In a recorded run a node restarted 5 s before a split, and a power cut 4 s after it left that node's three children waiting for a vouch. Nothing was lost.

A waiver is for good. If a partner starts once without its disk and then returns with it, its reboots need a vouch until the dead node is back or replaced.

## The checks

`history_model_test.go` is a third model of replication. It has whole logs, suspensions, their ends, waivers and a swap of voters, and any replica may reboot while others are in doubt. It uses the product's memberships, shunning and inquiry.
One replica at a time may go back to any part of its log. It has no full disks, snapshots or splits, and an old disk never holds entries that were replaced since.

| every order of steps, with | states |
| --- | --- |
| A suspension, its end, another entry, a waiver and a reboot | 212,626 |
| A suspension, its end, an election and a reboot | 293,188 |
| A suspension, its end and two reboots | 204,676 |
| Two suspensions and a reboot | 53,903 |

None loses an entry. A swap beside a suspension did not end in a minute, nor did an election together with a waiver and another entry.
So 3,000 random histories of 150 steps have up to six elections, five reboots, two suspensions, two waivers and a swap. None of those loses one either.

`TestASuspensionNeedsEachPartOfItsRule` requires a fault in six weaker rules, and the search finds each within 2,165 to 508,533 states. It searches breadth first, which finds the shortest history.

`TestOutlivingSeeds` in the fault simulator keeps a node or a zone away, and harms a survivor around the suspension or its end. Its first 800 seeds had 4,340 suspensions, 1,370 clearances by a partner, 525 waivers for a loss and 12 by the operator.

The condition for landing was that 10,000 new seeds lose nothing. Of the first 6,320, none lost anything or gave a wrong answer. About two thirds were of `TestOutlivingSeeds`, and the rest of the five other sweeps.
One failed for another reason: a node died in the first 35 ms of a new cluster beside a wrong clock. Nodes now compare clocks as soon as they hear each other. The first 3,280 seeds ran before that fix and before the stronger fault above, with the same mechanism.
All 10,000 then ran on the patch's last build, and passed.
After the review's changes 5,000 new seeds passed: 3,800 of `TestOutlivingSeeds`, and 600 each of the splitting and the combined sweep.

With real processes, `TestTwoNodesOutliveTheThirdThroughRebootsAndAWriteOff` in the black box runs about 950 announces a second, with three nodes on three busy cores. No promise was broken in seven runs. The table has the first two.

| beside a suspended node | from the kill until the disks are cleared, s |
| --- | --- |
| One node reboots | 2.2, 2.5 |
| Both reboot | 2.7, 3.2 |
| One returns with an old disk, once its leaders have stepped down | 4.3, 3.8 |

One further run, which is not kept as a test, left a node of 450a7c56 beside one that was dead for 38 s. Nothing was suspended until the cluster had reached feature level 6.
A backup and a salvage that were then taken beside a suspended node both restored, and passed the black box's checks.
