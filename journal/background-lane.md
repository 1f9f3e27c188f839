# One lane for background work

**Superseded in part** by [what-replication-costs.md](what-replication-costs.md), which has the length of slices, and how late ones grow.

This supersedes the jobs that rest in [background-work.md](background-work.md), and the line of [spare-processors.md](spare-processors.md).

## Problem

Nodes were half idle when p99 passed 50 ms. In a trace, the ledger judged a window's findings in slices of 10 to 23 ms on four shards at once, scoring held a processor for 20 ms and seals for 10.
Go has no priorities, and an announce passes through about ten goroutines. Three mechanisms each paced some of that work, none could stop inside a command, and none bounded how many jobs ran at once.

## The design

All such work takes turns of 0.4 ms in one lane (`internal/yield`), which has a place for each processor. Between two slices the place waits in the network poller.
A long command stops at `fsm.Pause`, which reaches the lane through the machine's archive, so the core has no new import and no state can see a pause. A torrent shard's leader stays outside, since announces wait for it.

Three nodes of 2 cores took 30,000 announces a second on new connections, with 600,000 peers and 10 s windows, for 20 s. The builds ran side by side on a quiet EPYC machine, changed cores in each round,
and kept their data in memory, so the disk is not in these figures. No total was wrong. The host was busy in the first round.

| | without the lane (d898c256) | with it |
| --- | --- | --- |
| p99, ms | 88, 62, 61, 45, 44, 53 | 65, 44, 44, 42, 41, 39 |
| Longest, ms | 179, 126, 130, 88, 80, 116 | 148, 82, 90, 100, 84, 79 |
| CPU for an announce, µs | 124, 116, 118, 114, 115, 114 | 132, 125, 122, 116, 119, 120 |
| Reads' p99, ms | 85, 56, 60, 40, 34, 49 | 73, 55, 49, 35, 43, 49 |
| Longest wait of a due window, s | 4.4, 4.6, 4.9, 5.0, 4.7, 4.6 | 5.0, 5.0, 4.9, 4.6, 4.0, 4.2 |

So the lane takes 3 to 23 ms off the tail, of which the median is 20, and costs 2 to 8% more CPU. A profile put 1.1 points of that on arming the kernel's timer, so the usual rest now waits for an eventfd. That change was not timed by itself.

## Choices

| question | chosen | the alternative, and why not |
| --- | --- | --- |
| What if a job blocks while it has a place? | The place lapses 2 ms after its slice. | The prototype's places were held until given back. A paused command holds its group's lock, so a snapshot that waited for that lock with the last place would stop the node. Pebble's writers have no end that we can see. |
| Who goes first? | The earliest of the times of asking plus a patience for each kind: none for reads, and 16 ms for imports. | Strict priorities starve the lowest. Deadlines alone let a late snapshot hold up every read. |
| Whose is the lane? | The process's, as the processors are. | One for each node would have to be passed to every compressor and to Pebble's files. |
| Virtual time | Nothing waits, since computing takes no time there. | A bubble may share no channel with the process. So tests in virtual time, like the fault simulator, do not exercise the lane's waits. Tests with real clusters do. |
| A storm's window | It still gets a thread of its own. | Its second of work is spread over about twenty loops in six packages. |
| Imports and backups | Their calls are still spaced out on a busy node. | Their cost falls on leaders, outside the lane. |

## What failed

**The first form starved.** A late job got slices as long as its place's rests, up to 4 ms, which was meant to be half of a processor. On two saturated cores of a shared machine, 29 jobs shared that half.
Followers fell 15.8 s behind, reads took 11 s, and windows waited 13.7 s, while announces were still being admitted. Now a job's slices grow with its own lateness, so overload reaches admission. Once they would pass Go's 10 ms it leaves the lane, since with one place for all its groups a starved node of one core still fell 14 s behind.
A late job's slice is never longer than its wait was, or a snapshot that is merely large would hold processors on an idle node.

**Small pieces queued one by one.** A snapshot's pieces took 12 µs each, and each waited for a whole round of the lane. They are now joined, and a job keeps its rank until it has used a slice.

## What is left

- **Near the ceiling, slices are not short.** Jobs are late there, so their slices grow: 200 to 550 in 18 s took over 2 ms, at 48,000 a second on nodes of 2 cores. Reads then have a p99 of 60 to 95 ms, since one waits for the commands that its shard has queued.
- **A leader's seal is not bounded to 1 ms.** A part takes several, and a whole page more. Smaller parts would need more round trips than a boundary has, unless they were sent without waiting for each other.
- **A snapshot that is received is expanded outside the lane.**

## Wrong guesses

- **That the wall clock measures a slice.** It counted waits for the disk, and for the kernel. The metric takes the thread's processor time where that is less.
- **That a rest always lets others run.** The poller can report the descriptor before its goroutine has parked. So a place looks again afterwards.
