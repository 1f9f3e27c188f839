# One record of each free download's proof

**Problem.** At level 6 the planner, the shard and the scorer each guessed whether a member had been asked: from `left`, from a count of pieces, and from the time that had passed. Each pair could disagree, which made [J7](bugs/J7-deletion-pays-inventions.md) to [J13](bugs/J13-slow-planner-pays-inventions.md).

Pairs below are honest bytes credited / fake bytes paid, in percent.

## The design

Package `possession` keeps one record for each member and swarm, in the shard's replicated state. The survey names whom it says, and each sealed window carries the records that changed. The scorer keeps only the last word of each, and what it has told the member's own record.

| question | options | choice |
| --- | --- | --- |
| Where does the record live? | In the scorer's state, with each result naming whom to ask. Or in the shard. | The shard. A result comes one to two intervals after the bytes, so the shard would have needed a second guess for its unsealed claims. |
| When do bytes enter? | At the announce, or at the seal | At the seal, when it is known whether the member stayed. Readers add the unsealed claims. Only a `stopped` touches a record. |
| Which machine is sound? | Its count of failed tasks. The planner's reading of its status. Its own word in the report. | Its word. Twenty failed tasks come too late on a small site, and a status is not in a trace, so a backtest would have differed. |
| Does a refused connection show that the way is open? | Yes, or only an accepted one | Only an accepted one, since firewalls refuse too. |
| Who left first? | Whoever is gone at the deadline, or whoever stayed under an interval | The second. The first blames members for a spent budget. |
| What may a member with nothing proved back? | The 10 GiB, or only as the swarm's sample says | If it has sent a piece of any torrent, 10 GiB. If not, it also needs the sample, or a dead witness would again pay accounts without data. |
| Are unasked downloads asked about again at full priority? | Yes, or up to 90% of the budget | The second. A backlog lasts for days, and would starve every other audit. This was not measured. |

## Ways to choose to be unasked

The first draft let a cheat do each of these. Reading found all but the third, which a test found by accident, since its rig repeated a `stopped`.

| a cheat | what stops it |
| --- | --- |
| Is passed over with one piece, and then reports the rest | A chance covers at most twice the bytes of its time. |
| Shows `left=0` for a moment | A `left` that rises again offers nothing. |
| Leaves at once, and repeats its `stopped` an interval later | The record notes the stop. |
| Refuses, and then proves one piece | A piece erases failures only if it covers their bytes. |
| Trickles bytes, so that its miss never falls due | A rise of under a 32nd puts nothing off. |
| Reports while another audit awaits its announce, and falls silent | That time is no chance. |
| Announces in a family that the fleet lacks, or on a deleted torrent | It is beyond reach, which backs nothing. |

Noting the stop broke the twin test of the short path: a packed swarm leaves its buffer aside for an announce without a claim, so replicas differed. A `stopped` now always opens it.
