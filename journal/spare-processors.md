# Followers can wait

[One lane](background-lane.md) has replaced the line for spare processors.

## Problem

After [the work on yielding](background-work.md) the highest rate was about 3 times PostgreSQL's, against a goal of 4, and nodes were only two
thirds busy at it. An execution trace at 170,000 announces a second (EPYC, family 26) was cut into slices of 50 ms, of which four processors
have 200:

| in a slice, ms | calm | finalizing | and collecting |
| --- | --- | --- | --- |
| The port, the Raft loop and the links | 65 to 70 | 70 to 75 | 70 to 75 |
| State machines and snapshots | 25, or 55 with a snapshot | 55 to 85 | 55 to 65 |
| Scoring and the finalizer | 0 | 5 to 20 | 5 to 20 |
| Marking, then sweeping | 0 | 0 | 45 to 50 |
| Longest wait for a processor | 1 to 3 | 3 to 6 | 10 to 30 |

So the tail was a quarter of a second of plain saturation, two or three times at each boundary. Yet two thirds of the state machines' work is on
followers, and nobody waits for that. `yield.Job` could not hold it back: it rests after 0.4 ms, and a follower's job is over in 0.1.

## Options

Commit `d7658b3` has a switch for each, read while the node runs. They took turns in a shuffled order on one cluster of three nodes of 4 cores, at
100,000 a second with 15 s windows, for 14 s each. There were six such clusters, on an otherwise idle EPYC (family 25) whose host was overloaded
during the first two.

| | p99 in each round, ms | median | verdict |
| --- | --- | --- | --- |
| A. As it was | 101, 62, 51, 68, 49, 80 | 65 | |
| B. Followers apply every 20 ms, and wait up to 0.4 s for a spare processor. Long jobs rest up to eight times in a row. Snapshots are a third as frequent. | 50, 32, 31, 46, 88, 46 | 46 | |
| C. B, and the finalizer waits up to 0.1 s between pages. Followers wait up to 1 s. | 44, 90, 32, 31, 22, 34 | 33 | **Chosen**, with changes |
| D. C with 0.4 s, and only the runtime starts collections | 66, 74, 59, 23, 28, 21 | 44 | No: at the usual load the heap would double. |
| E. C with 0.4 s, and no collection while the node is half busy, with `GOGC=250` | 73, 30, 24, 27, 19, 42 | 28 | No: 5 ms, inside the noise, for a heap that may grow to 3.5 times its live size. |

A steps clearly from C, D and E, but those three cannot be told apart, and B's three parts were not timed apart. The changes to C:

- Followers wait 0.3 s. After 0.5 s a replica counts as lagging, and is no target for a handover. A change of membership does not wait at all,
  because Raft lets nobody campaign until it is applied.
- A long job earns one rest a slice and saves up to 0.3 s. Eight after every slice would leave snapshots a twentieth of a core through a long
  overload, and the log in memory would outgrow them.
- Snapshots are half as frequent, and only for a group whose last is under 30 s old. At Lanternhold's peak they are a minute apart, so its memory is as it was.
- The finalizer stops waiting when its 7.5 s are up.

The price is that a new leader may have 0.3 s of entries to apply first, which is about 10 ms of work for each shard at these rates.

## The result

The search for the highest rate, alternately, on an otherwise idle EPYC (family 25). `abee788` also has the [previews](#cache-misses), and [smaller records](steady-memory.md).

| round | `90e4cfb` | `abee788` |
| --- | --- | --- |
| 1 | 36,669/s, on an overloaded host | 86,911/s |
| 2 | 76,577/s at 97 µs | 86,911/s at 79 µs |
| 3 | 61,124/s, on a partly overloaded host | 95,506/s |

Only the second round is a fair pair, and it gained 13%. Five earlier searches of the old code had given 70,000 to 95,000, so the gain in the highest rate is likely
but not proved. On that machine it is still 3.1 to 3.7 times PostgreSQL's. A newer one gives 4.6 to 6.3, but there the old code too had held 170,000 for two runs, at 4.2
times. The machine decides more than this work did.

## What failed

The first version (`2450429`) let each snapshot start with 500 rests in hand, counted as sleeps. An independent review ran the cluster's tests on too few
cores, and five of nine cases of rebuilding and draining timed out. Beside busy loops, a sleep of 1 ms took 20, so writing one byte took 10 s, with the
node's only snapshot slot held.

That uncovered an older fault. A snapshot that a new replica needs was ranked by bytes, so any busy group with a backlog went first. A node that
could not keep up would never snapshot its quiet roster, and nothing would be rebuilt. Such snapshots now go first, a job starts with no rest saved, and
rests count by the clock. The tests pass unchanged.

## Cache misses

Applying an announce took 2 µs on a follower, and half of that was three dependent misses: the map of swarms, the swarm's index, and the record.
Go has no prefetch instruction, but a processor overlaps plain reads that do not depend on each other. So a shard is now shown 32 commands ahead,
and takes each step for all of them before the next. Each cell is three runs on a busy machine, with 2 million peers.

| | without, µs | with, µs |
| --- | --- | --- |
| Follower: every step in its own loop, and the whole record read | 2.0 to 2.2 | 0.9 to 1.1 |
| The same on a leader, which also draws peers | 3.4 to 3.8 | 2.3 to 2.6 |
| **Follower: the index and the record in one loop, by the shard's own search** | 1.7 to 2.1 | 1.0 to 1.1 |
| Follower: only the first slot of the index, and no search | 2.0 to 2.2 | 1.3 |

The chosen one repeats none of the index's logic. Over three replicas it saves about 3 µs of the 42 that an announce cost at that rate.
The directory's and the ledger's lookups miss in the same way, but each is under 3% of a node, and they were left.

## Not built

- **Less garbage.** A node made 180 MB a second at 110,000 announces, but no source was over 7% of it. Twenty changes might halve it.
- **`io_uring` for the port.** Its four system calls are a third of a node, but nearly all of that is TCP's own work, and not the calls.

## Wrong guesses

- **That marking is the stall.** Goroutines waited 3 to 8 ms during it, and 10 to 20 during the sweep. `runtime.GC` sweeps beside the background sweeper,
  and both yield only to the global queue, so two processors stop taking work from the others. Go has no way to start a collection without that.
- **That `GOGC=400` would show the limit.** Its first minutes were the worst of all, while the heap touched new pages of a virtual machine. Once it had
  reached 8 GiB, p99 at 215,000 a second was 18 and 19 ms.
