# One notion of a dead voter

## Problem

[A suspension](a-dead-voter.md) needed three things: the roster's mark, 30 s of silence in the leader's own run, and a plan with no other node for the replica. The second and third failed in ordinary histories, and one reboot then stopped every announce ([J28](bugs/J28-zone-dies-in-two-steps.md), [J29](bugs/J29-restart-puts-off-the-suspension.md), [J30](bugs/J30-reboot-beside-a-hung-disk.md)).
A split and a replacement each left a gap too, and a waiver was for good.

## The rule

The roster's mark decides. A leader suspends a voter whose node is marked dead or removed, and which it has not heard for 2 s. Package `deaths` decides on the mark, and `suspensions` on a group's steps. Neither knows the Host.

| question | option | result |
| --- | --- | --- |
| Suspend while a spare is rebuilt? | Only if no living node is planned for the replica | Not built. A rebuild takes minutes or never ends, and the manual promises a reboot after 30 s without that condition. |
| | **Always** | Chosen. It costs the row below. |
| The roster's leader has restarted | Keep silences in the restart marker | Not built. It would not help a node that takes the roster over from one that has rebooted. |
| | **Nodes tell each other their silences** | Chosen. A node takes another's word only for a node that it has never heard, after 2 s, and while no other hears it. |
| A hung disk | Suspend it | Rejected on paper. It would get no more of the directory, and so refuse the announces that it passes on today. |
| | Suspend it, and send it entries once that is committed | Rejected on paper. Its log then reaches an old disk's floor, so it can be elected. If it may not stand, a write-off can leave nobody electable. |
| | **It answers from memory, as a full disk does** | Chosen. To Raft a hung disk is a late delivery, and the second round of answers covers that. |

The first plan for the hung disk was to suspend it, as the report advised.

**Wrong guess.** It first sufficed that the leader could not reach the node. But a full disk is marked at once, and its node links anew whenever it tries that disk. It was suspended in that moment, and a snapshot to it was dropped, for which Raft then waited for good.
A test with real disks failed in 4 of 24 runs. The simulator had not shown it in 1,200 seeds. A dropped snapshot now also counts as failed.

## A split

The child begins with its parent's suspension, so the partners shun the third voter from its first entry. A replica that has waived the parent's has waived the child's.
The earlier objection was a false waiver: a node whose parent has stopped joins the child as an empty replica, and so seems to have lost it. Such a node now counts as hiding it.

## A replacement

A and B are the partners, and D takes C's vote by joint consensus. While C is shunned, a majority of the outgoing voters is A and B. So the suspension lasts through the joint configuration, and the proof stands.

The entry that leaves the joint configuration was the gap. If B has it and does not know it to be committed, either is possible. If it is not committed, B's answer is enough. If it is, a fence on B and D is. So A takes both.

D must shun C too, or it could lead and commit with C and A. It waives once a partner has. Without that, a write-off would leave no leader whenever D had the longest log.

To remove C first and add D afterwards needs no joint configuration, and no new rule. It was rejected, since two voters cannot replace one that loses its disk in between.

## A waiver

Once both partners keep up again, the leader ends a suspension that either has waived, and logs the next. To log the next over the first was rejected on paper: a replica remembers one waiver, so if the second entry were waived and then replaced, it would uphold the first again.

## Costs

| | before | now |
| --- | --- | --- |
| A reboot while a dead node's replicas are rebuilt | down until a vouch | serves 2 s after the start |
| During that rebuild a second node dies, and then the first returns | serves | **down until the second is back, or is written off** |

The last row also holds for a node with a full disk that is away for over 2 s, since that counts as dead already. It stays suspended until it has room.

Each dead node costs one more entry in each of its groups. Suspensions in a child and through a swap need feature level 7, and so do the silences and waivers that nodes tell.

## The checks

The model now has the swap beside a suspension. No search got past the suspension itself, so some begin with the swap in the leader's log. The harm may also pass to the other partner beside a suspension that nobody has waived.

| every order of steps, with | states |
| --- | --- |
| Two suspensions, a waiver and a reboot | 273,568 |
| A swap and a reboot | 185,088 |
| A swap, two waivers and a reboot | 898,359 |
| A swap, another entry and a reboot | 1,956,080 |

None loses an entry. The search finds a fault if C counts during the swap (79,350 states), if B alone clears A beside the swap's end (277,193), and if D waives by itself (2,881,291, which is too slow to keep).

`TestReplacingSeeds` harms a survivor within milliseconds of a swap or a split beside a dead voter, and beside a hung disk that comes back at any time.
After the fix of the wrong guess above, 6,250 new seeds passed and none failed: 4,250 of that sweep, and 2,000 of `TestOutlivingSeeds`. The aim was 10,000, for which four cores had no time. Another 1,200 had passed before that fix.
