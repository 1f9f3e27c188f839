# Getting the plain ceiling back at feature level 2

## Problem

Level 2 took 6 to 16% more CPU than release `36a7eba`, and one torrent of 200,000 peers failed 30,000 announces a second. The goals are five times PostgreSQL's
rate, and 70% of that on the one torrent. Unless stated, figures are from three nodes of 4 cores with 15 s windows, on a 32-core EPYC (family 25).

A profile at 60,000 a second, on a busy machine:

| | share of CPU | of garbage |
| --- | --- | --- |
| The port's four system calls | 27% | |
| The ledger, with its priors | 11% | 42% |
| Sealing, scoring and accepting windows | 9% | 30% |
| Applying announces, with their lists | 10% | |
| Snapshots | 8% | |
| Marking and sweeping | 7% | |

`perf` put the system calls' time in TCP itself. A `close` carries the reply through the client's side of loopback, and is half of it. So fewer calls would save little.

## Less work

| change | before | after |
| --- | --- | --- |
| The ledger's rows lie in an arena. A usage rewrites the two ends of an encoded account, and a step encodes the record once, not three times | 13.3 µs and 12 kB for a claim and its verdict | 7.6 µs and 3.5 kB, both with building the batch |
| The ledger fetches 32 members' rows ahead | 7.8 µs | 7.2 µs |
| A storm's pairs and samples grow in pages | an announce took up to 56 ms, when one of them was copied | |
| A storm's list reads its contacts in tight loops, and a draw reads one cache line of a candidate | 7.6 µs of the leader's loop | 6.5 µs |
| Long lists of members are searched by interpolation | 2.3 s to score 200,000 members, even with the claims in order | 2.1 s |

The ledger went from 11% of a node to 7.6%, and its 400,000 rows left the collector's work.

The arena first took 744 bytes a member against 450. Accounts all grow together in a young cluster, and each left a slot in every size class on its way.
So it is copied afresh whenever a fifth of it is free. An append-only log would have needed that copy all the time.

**Previews stay.** A review asked for their removal, since they depend on the layout of a struct. With every other batch previewed in one run, an announce on the leader took
5.1 µs against 6.6 with spread traffic, and 6.5 against 7.8 in the storm. A stale preview can only cost time.

    go test ./internal/core/torrent -run - -bench Preview
    go test ./internal/core/ledger -run - -bench Shard

## Priority for announces

None of that lowered a whole node's CPU for an announce by more than the runs differ. It is 85 to 90 µs near the ceiling, so nodes are three quarters busy at 100,000 a second, and more
while windows finalize. The slow seconds fell on the 3 s beat of the collections. A trace showed 100 ms of marking and as much sweeping, beside jobs that do not yield:
a page of 256 windows holds its shard, and a processor on each follower, for 20 to 40 ms.

Each variant had a switch, and they took turns in a shuffled order on one cluster, for 15 s each, on a machine that ran nothing else. A refusal counts as 12 s.

| at 110,000 a second (commit `608cf7c`) | p99, ms | verdict |
| --- | --- | --- |
| As it was | 93, 138, 205, 255, 279, 12,000 | |
| Scoring and long queries wait in the followers' line | 81, 263, 280 | No gain shown |
| The same, spread over 9 s, with one more processor kept free in a collection | 91, 171, 219 | No gain shown, and windows wait up to 9.7 s |
| Background work on two threads of low priority, with two more processors | 143, 261, 12,000 | No |
| The same with three | 104, 141, 12,000 | No |
| Two more processors alone | 136, 154, 219 | No gain shown |
| Beats of 2 ms in place of 4 | 273, 12,000, 12,000 | No: 8% more CPU |

That rate was too high to tell much apart. The second trial came after swarms had moved into large arrays, which halved marking. Its second cluster had an overloaded host.

| at 100,000 a second (commit `0a8401b`) | p99, ms | verdict |
| --- | --- | --- |
| A. As it was | 101; 46 | |
| B. `GOGC` at 400 beside the forced collections, and a second acceptor | 126; 255 | Not shown alone |
| **C. B, and pages in parts while finalization keeps pace** | 44, 63; 95, 48 | **Chosen** |
| D. C, and scoring and deliveries wait in line, spread over 8.5 s | 54; 63 | No better, and windows wait longer |
| E. D, and nothing in the background during a collection | 77, 84; 67, 138 | No: the work that was put off comes back in a burst |
| F. E, with a collection only every 6 s | 151; 160 | No |

C is the best of few samples, and A once did as well. B's parts stay on reasoning. One beat's garbage at this rate passes the runtime's own goal, so whoever allocates would have to mark.
And in the trace the lone acceptor was busy 58% of the time, which leaves it little to work off a backlog with. `GOGC` moves only while garbage comes at over 120 MB a second.

A part costs as many round trips as a page. So a leader that is behind, as across distant sites, goes back to whole pages.

An overload leaves nothing behind: in the first trial a run that refused 1% was followed, 2 s later, by one like any other. So the search that once came down to 36,700 a second
probably measured its shared machine.

## One torrent of 200,000 peers

With C, on new connections, successive runs at 50,000 a second gave the storm a p99 of 20, 27, 20 and 29 ms, and then refused 2%. After that 60,000 gave 181 ms and 70,000 gave 64.
The worst runs were those in which the first large windows were finalized, and CPU for an announce rose to 130 µs or more and fell again. We guess that the heap was touching new pages of a virtual machine, as
[before](spare-processors.md#wrong-guesses).

Kept connections make this workload harder than it looks. Members then share the generator's connections, so each announce comes from another address, and reports a new endpoint to the ledger.

## Not built

- **Peer lists off the shard's loop.** They are about a third of the loop's time in a storm. A second goroutine would need contacts, isolations and witnesses that it can read while the shard
  changes them, and the core has no atomics. At 50,000 a second the loop was not the limit.
- **Each window's members in the seal.** Every replica decodes the scorer's state again to pick priors. That is 1.3% of a node and 6% of its garbage, for a second format of one command.
- **Profile-guided builds.** Every first build would compile the standard library again.

## Wrong guesses

- **That the kernel's priorities would do what Go's scheduler cannot.** Threads of low priority were no better than yielding.
- **That garbage is harmless if it is collected less often.** Twice the gap was clearly worse.
- **That fixed neighbours were the hot torrent's cost.** Their draws are a fifth of the loop. The stalls of growing lists, the ledger and the collector mattered too.

## The result

The release, the final code and PostgreSQL took turns on an idle machine, in runs of 10 s at fixed rates.

| p99 in ms, in rounds 1; 2; 3 | 80,000/s | 100,000/s | CPU for an announce |
| --- | --- | --- | --- |
| `36a7eba` | 19, 20, **73**; 24, 16, 17; 17, 17, 17 | 21, 22, **89**; 32, 24, 28; 18, 23, **71** | 63 to 91 µs |
| `b84c133` | 16, 20, 25; 16, 17, 23; 16, 22, 24 | **94**, 34, 23; **82**, **118**, 36; 24, **86**, **50.4** | 76 to 97 µs |

PostgreSQL sustained 24,000 a second in every round and failed 28,000 in two. It had 300,000 peers, to shorten its preload. **Five times that is missed.** At 80,000 the final code is as good as the release.
At 100,000 it is worse, and it takes about a tenth more CPU.

In each round the first run that failed was the one in which a node grew from under 1.2 GiB to 1.6. That is probably where garbage passes 120 MB a second and collections go back to the beat, so that the heap touches new
pages. It is the first thing to try next. The last figures on the hot torrent are those above.
