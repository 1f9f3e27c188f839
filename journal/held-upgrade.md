# A held upgrade

## Problem

A cluster switched its feature level, for good, seconds after its last node was upgraded. The only way to try a release was to leave one node behind, so the new binary never carried the whole load before the way back was closed.

## Options

These were compared on paper. The hold must exist before the last node is upgraded, and the last release must not trip over it.

| where the hold is kept | verdict |
| --- | --- |
| In the roster or the policy | The last release cannot read that command or snapshot. |
| In `node.toml`, or a flag | The last release refuses unknown keys and flags, so going back would need an edit on every machine during an emergency. |
| In the data directory | A lost disk would end the hold, and the switch cannot be undone. |
| Always hold, until the operator finishes | Safest, but it breaks the documented upgrade, and a forgotten step would leave known bugs in place. |
| **A file beside `node.toml`** | Chosen. The last release ignores it, and it outlives the disk and the way back. |

Each node tells the others of its hold in the part of its heartbeat that a later build may extend. One hold is enough, and a node that is silent blocks the switch as before.
A file that cannot be looked at counts as a hold. The price is that `upgrade finish` runs on each machine that holds.

## What the test showed

The last release mends a file that it cannot read by copying it from the others, so correct totals alone would prove little. The test therefore puts it back on all nodes at once, after the new binary has rewritten every snapshot, and requires its counters of damage and bad frames to be zero.
It also rebuilds a node of the last release from new ones, compares the replicas of both, and has the last release replay every window and restore a backup from the hold.

We expected the work on level 4 to have leaked something into level 3's formats. The test found nothing. Two runs failed through faults of the test. In the first, three checks had no cases, so it gained a minority and a final switch.
In the second, the workload's poll of the status counted as a request that a minority had served, and the final switch turned a conviction into a referral, as documented. That poll is now left out like the other one, since a minority must show its status to ask for a vouch.

The switch was first taken out of the test, on that guess. An independent tester put it back, and recorded the convict's standing twice a second. The guess was right: the member becomes `earlier_conviction` at the switch.
The check had taken every verdict after the first guilty one for a convict's. It now places each read of the standing among the verdicts, by the bytes judged. Two new checks require that the conviction ends at the switch and only then,
and that the next guilty verdict reaches the bar by later audits alone.
One run of three on three overloaded cores then failed, because a client went on for a minute after the load, and left no time for the final reads. We take it to have been the robbed member, whose reopened case nothing had waited for. The test now waits for both cases under load.

## Replacing machines

The same tester held on all three machines, and replaced each in turn as the manual says. The cluster switched by itself after the third.

| remedy | verdict |
| --- | --- |
| Tell the operator to hold on each new machine | One forgotten step still cannot be undone. |
| Copy the file to every node that hears of it | A node may not write beside its configuration, and one that had finished would be held again by the rest. |
| **Remember a hold that was heard of, and make `finish` a mark of its own** | Chosen. The absence of a file no longer means consent. A mark on any node ends all remembered holds, so the commands are used as before. |

Witnesses and bridges of the new release were not taken back. The manual has them upgraded after the switch.
