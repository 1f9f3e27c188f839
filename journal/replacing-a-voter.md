# Replacing a voter

## The problem

A rebuilt replica became a fourth voter, and its dead predecessor was removed afterwards. In between one node held two of four votes.
Killing that node within 2 s of a wipe left shards without a leader in 3 of 20 tries, and for good if its disk was then lost too.
The [first design](replication-host.md) assumed that a joint configuration would need the same three nodes. It does not: {A, B, C1} and
{A, B, C2} both have a majority in A and B. The simulator missed it because it never harmed the same node twice.

## Options

| | live copies that vote | A and B suffice | |
| --- | --- | --- | --- |
| Promote, then remove | never fewer | **no** | Kept only for level 1, whose nodes reject anything else. |
| Remove, then promote | two, for a moment | yes | Sound after a wipe. In a drain the old voter is well, and removing it first lets one failure stop the shard. Not built. |
| **Joint consensus** | never fewer | yes | One path for wipes, drains and deaths. |

## Details that mattered

- The joint state is left by a command of ours and not by the library's automatic one. A leader that is only in the outgoing set
  would step down and cost an election, so it hands over first.
- A replica in doubt must hear from the voters of both sets.
- Membership is encoded in four places, in two of which an old node reads it. The outgoing voters follow the learners after a zero,
  so that any other configuration keeps its bytes.

## A machine that comes back after it was replaced

It has its successor's certificate, and the two took each other's link seven times a second. Letting the present link stay would end
that, but two nodes could then each keep a different claimant. Refusing a replaced disk for good would forbid putting it back when a
second disk is lost. So the roster pins the current store and remembers the former ones, and a former one is let in only
after 15 s without a link. A clone has the same store id. There the newer process wins once, and the other is reported.
