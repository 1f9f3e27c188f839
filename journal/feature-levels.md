# Switching feature levels

## The problem

Release 36a7eba skips a command that it does not know, and takes a snapshot of a newer format for damage. The first left one
replica a policy revision behind with a status of "fully replicated". The second destroyed all three copies of a shard when the old
binary was started on new disks. That release is out and cannot be changed. So two things must hold without its help:
nothing of level 2 reaches a disk that it would open, and it can be put back until the cluster has switched.

## Options

These were compared on paper. Only the last was built.

| | how | why not |
| --- | --- | --- |
| Mark the disk at the first start of the new binary | one line | No way back, even with two nodes still on the old release. |
| Mark the disk when the switch command is applied | follows the log | The command is on the disk before it is applied, and followers apply late. A crash between the two leaves a log that the old binary opens. A wiped node gets level 2 in a snapshot, with no command at all. |
| Two phases, as CockroachDB's version fence: all mark their disks and say so, then the leader logs the switch | standard | What a node said may be stale: it can be wiped, or rolled back, between its word and the commit. Joining nodes need a check of their own as well, so there are two mechanisms. |
| **Links only between stores of one level** | below | |

## What was built

The version byte of the link's greeting is the store's level. The old binary refuses a greeting of version 2 by the check that it
always had. A new binary that meets a higher level marks its store, closes its links and dials again. Logs, snapshots and archives
arrive only over links, so one rule covers the switch, a wiped node, a new node and an outdated one.

The roster's leader goes first, when every node in the roster is reachable and has said that its build has the level. The directory's
leader then logs the switch of the rules, and the shards follow with the policy. Nodes say their level in an item at the end of the
beacon's frame, since the old binary drops a frame from the first item that it does not know. It counts those in `bad_frames_total`.

Each entry's first byte is now the level at which it was logged. An unknown operation code would catch a new command, but not a new
field in an old one, which decodes as "invalid" and is skipped.

## Costs

- The switch closes every link once. Requests on them would have waited 1.5 s to be sent again, so a node now resends as soon as it hears a peer on a new connection.
- A node that is rolled back in the instant of the switch is locked out until it is upgraded again. The status says so.
- A cluster of one node switches at its first start.

## Only the last release serves beside this one

Keeping every earlier release able to share a cluster cost a twin of each write (unfenced imports, renames and decisions), a second stream format, and ten branches in replication. They are deleted.
An earlier cluster stops, and starts on the new binary. Its store is raised to level 3 when it is opened, so replication has one form. Its state machines keep their old rules until the switch, since they must apply the rest of their logs.

| for a cluster below level 3 | why |
| --- | --- |
| Raise its store to 4 at once | Rejected. An old disk that is put back into a cluster in mid-upgrade would switch that cluster early, and lock the released nodes out. |
| Switch its rules to level 3 at once | Rejected. Level 3's conversion of a level 1 swarm has two known faults, which going straight to level 4 avoids. |
| **Wait for all nodes, and switch to 4** | The API answers writes with 503 meanwhile. Changes of the roster keep their unfenced form, since a lost node must be removed before the switch. |

Code now asks for a named rule, such as `Follows(model.ServedTime)`, and a test rejects a raw comparison of levels. The names of levels 2 and 3 were given file by file, so a few cover neighbouring corrections too.
