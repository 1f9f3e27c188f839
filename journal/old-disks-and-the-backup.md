# Old disks, moved disks and the backup

## Problem

When most voters return as older copies on rebooted machines, [nothing in the cluster tells that from a power cut](bugs/K07-two-old-disks.md), and the shard went on without its last writes.
A continuous backup's follower knew better, and only logged it once the cluster had forked. A vouch for a copy of a data directory had a like hole, since the original's restart marker still cleared the original.

## The follower's positions

The follower sends its epoch with its positions. The node that it reaches passes them to all others, before it asks the directory for anything. A replica that its peers would clear stays in doubt if a majority lacks a backed-up index.
After a power cut that cannot happen, since a committed entry is on some member of every majority.

| option | result |
| --- | --- |
| Always wait for a follower | Not built. Every power cut would cost 10 s, also without a backup. |
| Wait only if no voter is proven | Wrong on paper. In the known bug's own history the third node was only killed, so it is proven, and stale. The test is whether the unproven voters make a majority. |
| Recover as before, and refuse commands until the follower has compared its logs | Not built. It would find forks too, but barriers would meanwhile show an old directory. |
| Hold only the shards that are behind | Built, and failed. The roster, which no backup has, went on and reused terms. When the current disks were put back it stopped as forked, in 3 of 6 simulated runs. |
| **Note a follower on the disk, and hold every replica of a node that has one behind** | Chosen. |

The tests require full service within these times after all three nodes reboot, in the simulator:

| follower | service within |
| --- | --- |
| none, or silent for over 15 minutes before the cut | 3 s |
| running | 4 s |
| down too | 13 s |

One reboot waits for nothing.

A restored cluster has the old one's tokens, so an old follower that keeps being restarted would have held it down. That is why the epoch is sent. A node of an earlier release refuses an unknown parameter, so the head records the feature level.
The follower's token is checked against the node's own copy of the directory. A token that was removed since can therefore keep old disks down, though it reads nothing.

**Wrong guess.** A refused vouch reached the command line as "no leader", since a refusal is recorded in the directory first. Only the test with real processes showed that.

**Wrong guess.** An index that no disk has was taken to mean old disks. A review found the other cause: old disks had been let go on while the follower was stopped, and it returned with a later power cut.
The status then advised a restore that would have lost the newer writes. A node whose logs reach over 4 s past all of the backup now disregards it, since the disks that lose an entry are all older than that entry.

**What is left.** Nothing tells without a follower, with one that stays away for 10 s, or for copies from before the first follower. Nor does anything if only the last second is lost.
Positions are compared by index, since a backup has no terms. The finding is kept in memory, so restarting every node while the follower is stopped lets them go on.

## A vouch for a moved directory

The store notes its machine's id, its path and its folder's inode. It has moved if the machine differs, or if both the path and the inode do. It is at home again once a majority has cleared it, and so knows its incarnation.

| what names the place | why not by itself |
| --- | --- |
| The host name | It changes whenever a container is made anew, which also empties `/dev/shm`. A true vouch would be refused. |
| The path | A renamed folder leaves no original behind. |
| The inode | A copy of a whole volume keeps it, and a copy to the same path shares its original's marker. |

A volume that was attached to another machine looks like a copy of it. `--original-deleted` spares that case a salvage. A clone of a whole machine, with its id, is not noticed.

## A vouch from elsewhere

A machine that was restored whole has an old `token_file`. A vouch must now come from the loopback or the node's own address, without a proxy's headers.
A file in the data directory would also stop a local proxy that adds no header, but would end the documented route for scripts on the machine.

## Tests

`TestAMajorityOfOldDisksStaysDownBehindItsBackup`, `TestAPowerCutWaitsForAFollowerOnlyIfOneIsExpected` and `TestAVouchForACopyIsRefusedSoAReturnLosesNothing` are in `internal/faultsim`. `TestAnOldDiskAsksForARestoreOfItsContinuousBackup` runs real processes.
