# What the fault simulator found

## Problem

The faults that break the promises need three or four things at once, inside a few milliseconds. Tests with real processes
spend seconds on each fault, and cannot repeat a failure.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| How to run blocking clients and pipeline steps in a fixed order | Coroutines (`iter.Pull`) on one event queue | `testing/synctest`, which fakes the clock but leaves the order of goroutines free |
| The disk | The real log on Pebble's crashable memory file system, with our own torn sectors | Pebble's partial crash, which draws its random numbers in map order and would not repeat |
| The mix of faults | Each seed gives each kind a weight, half of them zero | All kinds in every run, which leaves the cluster too sick to get anywhere |
| Checking promise 1 | Totals, and also their causes: a majority of disks before an apply, and no entry ever replaced | Totals alone. Counters are cumulative, so the next announce hides a lost one. For the same reason peers live for only a few announces. |
| Hitting narrow windows | Some faults wait for a delicate event and strike just after it. They found nothing that random times had not. | Random times alone |
| Planting bugs | The compiler's `-overlay` | Switches in the product |

A seed costs about a third of a second of one core.

## Findings

The first 30 seeds passed, as did the tests with real sockets and disks. The rest took up to 1,100 seeds. Seeds are those of the day, and
tell other stories now.

| seed | what happened | fix |
| --- | --- | --- |
| 1073 | **Two leaders in one term, and a committed entry replaced.** A node came back with an old disk after a reboot. Its peers cleared its directory replica, and it crashed. At the next start the proof cleared all its replicas, because founding replicas shared one id. | Ids differ by group. |
| 107 | No leader, for good. The longest log belonged to a new voter that did not know that its promotion had committed, and so never campaigned. | Nodes gossip committed memberships. A replica that holds that entry takes it as committed. |
| 332 | No leader, for good. A removed replica was the only one to know that its removal had committed, and it left. The others still counted four voters, two of them gone. | The same, and a node gossips the last membership of a leaderless group that it has left. |
| 303 | After a power cut an idle group waited for a machine that had been replaced long before. The commit index is written only with the next entry, and there was none. | A change of membership is followed by a write. |
| 313 | A floor at the end of a learner's log. | Only voters set floors. |
| 243, 399, 614 | A floor at an uncommitted entry whose only holder was then wiped or rolled back. | The floor can sink. |
| 195 | A crash between a snapshot's record and the pruning left the older file behind. | Prune at start. |

Three of these come from etcd raft's rule that a membership takes effect when it is applied, not when it is logged. We had
taken that rule for a detail.

Two smaller things came from reading the runs' stories and writing the scenarios. A delayed frame looked like a clock that had gone back,
so healthy nodes reported bad clocks. And a node that could hear but not send held every request for the full 4 s, because it kept
hearing of leaders.

A planted bug found a real one. With doubt taken out, one seed never ended. When a follower rejects entries that it once
acknowledged, a probing leader sends them again at once, and each heartbeat starts one more such loop. A false vouch could
have done the same to a real cluster, so the host now drops those rejections.

One failure was the simulator's own: its operator drained a node whose addition had not committed, and was rightly refused (672).

## The real data directory

Snapshot files, archives and transfers were models at first, and three serious faults lay in just that code ([damage](damage.md)). Now each node has the real store on a
file system in memory, and transfers run as coroutines over pipes that can be cut. A seed costs about 0.9 CPU-seconds, against about 0.5 before this and the replicas' checksums.

Pebble has goroutines, and a seed must repeat exactly. Its automatic compactions and statistics are turned off, and the simulator compacts every 32 snapshots.
That was not enough: two runs of a seed still differed, in how many empty log files Pebble found after a power cut. Waiting for its background deletions did not mend it,
because they raced with a sync of the directory. Syncing again after the wait did, and 60 seeds then told the same story twice.

An unreadable sector is a marker written into the file, on which reads fail. So it follows renames and copies of the disk with no bookkeeping.

The first 1,500 seeds found nothing in storage, and one fault in the new rule for silent witnesses (1381): a witness that was catching up after a power cut was given up, and a window
did not wait for it. The first response was to teach the checker that rule, which was wrong. The rule was mended and the checker put back.
Seeds 1 to 10,000 then passed, with 720 archives replaced while their node ran, 1,138 histories salvaged and 2,218 fetched.

## Limits

The simulated operator loses one node's log at a time, as the promises assume. The
runtime's goroutines are not run at all, so the simulator has its own short loops for what they do. Simulated machines take no time unless a fault slows them, so overload is covered by
the unit tests of package `replica` and by `lanternhold bench`.

At level 2 (dc9a792) seeds 1 to 10,000 passed in two CPU-hours. They held 5.2 million acknowledged announces, 33,442 crashes, 7,880 wiped disks, 6,526 full disks and 13,905 sicknesses.

Seeds 1 to 10,000 passed at commit 316b8601.
