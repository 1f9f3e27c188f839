# The last check of 0.7.0

A model that wrote none of the code recorded what clients sent and got back while nodes failed under load, and checked the record against the promises.
All fourteen runs are of the frozen code, 1b2134d3, on new seeds. None was repeated.

**Seven runs passed and seven failed.** Four of the failures are known issues or stated limits, and three are only partly traced.
No record shows a total that is too high, a read that went backwards, a changed verdict, a replay that differs, a convicted honest member, or an acknowledgement by a minority.
That is over 152,034 final totals, 5.4 million reads, 45 replays and 99,194 announces sent to a minority.

## The promises, and what checked each

A record has 79 checks, and one also fails if it saw too few cases. The checker shares no code with the product, but for one decoder of recorded windows. It is not in this repository.

| promise | source | checked by |
| --- | --- | --- |
| An acknowledged announce survives and counts once, and shows within 5 s. No total is ahead of what was sent. | the brief; [promise 1](../docs/promises.md) | Every member's totals against its requests, with retries, copies, restarts, redirects and deaf clients |
| A verdict waits for its witnesses or its deadline, and nobody honest is convicted. | the brief; promise 2 | 24 patterns of late and missing reports, and twelve real witnesses that audit honest and cheating seeders |
| Replay is identical, and verdicts add up to the claims. | the brief; promise 3 | `replay --all` through every node, or through one in `overload` and `ceiling`. `redirects` ends before any verdict. |
| Credit and verdicts never go backwards. | the brief; promise 4 | Totals, verdicts, credit entries and the feed, read through all nodes |
| A minority refuses with a retry, and is unready. | the brief; promise 5 | Every answer of a node that is cut off |
| A fault costs only the stated time. The status allows no loss that loses data. | promises; [operating](../docs/operations.md) | Gaps in acknowledgements, and the time until nodes serve and are fully replicated |
| Bans, withdrawals and writes under one key take effect once and in time. | promises; [API](../docs/api.md) | Writes with late and overlapping attempts |
| Bytes keep their announce's multipliers. Tokens, slots, snatches, seeding time, lists, scrapes, feeds and webhooks are exact. | [site](../docs/site.md), [announce](../docs/announce.md) | Scripted clients that each know what they must see |
| New: the [short path](the-short-path.md) changes no result. | changelog | 120 idle seeders of five programs in each run but `storm`: bytes, listing and seeding time |
| New: a [relaunch's](first-announces.md) first announce counts, and no other first announce does. | [counting](../docs/counting.md) | Four kinds that must count and four that must not, with copies |
| New: a free download [waits for its own piece](own-pieces.md). | [method](../docs/method.md#free-downloads) | A member proves one download and invents another, which an accomplice claims |
| New: a [child serves unsaved](unsaved-children.md), and a snapshot comes in pieces. | [architecture](../docs/architecture.md) | `pieces` holds up the child's save on all nodes and then strikes. It also strikes in mid-transfer. |
| New: a reboot beside a [long-dead node](a-dead-voter.md) needs no vouch. | promises | `voter` |
| New: full cores refuse the surplus, but no `stopped` or `completed`. | [announce](../docs/announce.md#full-cores) | `overload`, which saw too few refusals |
| 0.6.0 upgrades node by node, with a way back until the switch. | [changelog](../CHANGELOG.md) | `upgrade` |
| A storm of 60,000 peers outlasts a lost node. | the brief | `storm` |
| The README's two commands and `go install` work. | README | A fresh clone on two cores, with empty caches |
| Backups, restores, bridges, certificates, access, the console, repricing and earlier releases' data | their pages | Not here. `internal/endtoend` and `blackbox` have their tests. |
| Wrong clocks, torn writes and rare orders of events | promises | Not here. The [fault simulator](../docs/testing.md#the-fault-simulator) has them. |
| What cheats keep, and the bound on false convictions | [evaluation](../docs/evaluation.md) | Not here, but in simulation |
| Speed and the largest site | [performance](../docs/performance.md) | Not here, but in the benchmarks |

## The runs

They ran on one virtual machine with 32 EPYC cores. Each had four or five cores of its own, but `overload` had 9 and `ceiling` 30. The host stole 2.8% of the time, and up to 34% of one run's cores in a second.
Each node has its own network namespace and file system, and a power cut drops what was not synced. A load lasts 150 to 330 s, with an interval of 6 to 15 s, or of 5 minutes in `redirects`. The seed draws the faults and not the clients.

| run | seed | cluster and faults | faults | acknowledged | result |
| --- | --- | --- | --- | --- | --- |
| `three` | 26869 | Three nodes and a front end; kills, pauses, old and empty disks, vouches | 14 | 260,077 | Passed |
| `five` | 10994 | Five nodes; one-way cuts, rebuilds | 14 | 285,378 | **Failed:** one price |
| `replicas` | 41306 | Five replicas in zones, HTTPS; two lost at once | 13 | 265,177 | **Failed:** one recovery |
| `zones` | 19298 | Six nodes 30 ms apart; lost zones | 12 | 236,610 | Passed |
| `redirects` | 40647 | HTTPS and two front ends; deaf clients | 17 | 333,322 | Passed, with one byte lost to a known issue |
| `splits` | 12065 | Four nodes; 3 to 96 shards, struck in mid-split | 13 | 280,348 | **Failed:** three inventions were paid, and a check of bans saw too few cases |
| `disks` | 35865 | Full, stalled, failing and damaged disks | 13 | 304,049 | **Failed:** 16 KiB stayed held |
| `wild` | 11101 | Five nodes; overlapping faults and changes of membership | 7 | 276,205 | Passed |
| `voter` | 35617 | Reboots, an old disk, a second death and a write-off beside a suspended node | 6 | 275,865 | **Failed:** one recovery |
| `pieces` | 11269 | 150,000 further peers; three unsaved splits and four broken transfers | 9 | 312,121 | **Failed:** one total was low |
| `upgrade` | 14775 | From 450a7c56 node by node, with a step back, an empty disk and a power cut before the switch | 13 | 314,270 | Passed |
| `storm` | 41515 | 60,000 retrying peers on one torrent; a kill, a cut, a power cut, an empty disk | 4 | 650,602 | Passed the 34 checks that need no scripts |
| `overload` | 17867 | Three nodes on two cores, offered up to 21,000 further announces a second | 1 | 210,594 | **Failed:** see below |
| `ceiling` | 29870 | Three nodes of 4 cores; a kill, a cut, SIGTERM, a power cut and a pause | 5 | 197,713 | Passed |

In `pieces`, `overload` and `ceiling`, `lanternhold bench` loaded the cluster too, and found all its own totals exact. The last two leave out the feeds of transfers and peers, and allow refusals during a failover.

In `ceiling` that load was a million peers at 65,000 to 80,000 a second during the faults, and then up to 105,000, at which the nodes' cores were about 9% idle. Its 1.6 million verdicts replayed identically.
Apart from faults, p99 was 31 ms at 80,000 and 100 ms at 105,000. One of its 200,000 honest members ended suspect. The generator got no reply to 528,000 announces in the 20 s that held the pause.

From a fresh clone on two cores, the demo passed in 386 s with its downloads and build, and `go test ./...` in 747 s. `go install` worked outside the checkout, from a local proxy that held the commit as a module, and that binary served a cluster and its console.
The samples of format 7 were recorded in c04d0fe2, and no code under `cmd` or `internal` has changed since. The timing against 0.6.0 is in [performance](../docs/performance.md).

## The failures

| run | what was seen | judgement |
| --- | --- | --- |
| `five` | A deaf client was awarded 199 units for 223. | Known: `AFewDeafClientsBytesTakeANeighbouringPrice`. Its new run repeated the last one's counter of 24, and the multiplier then fell from 150 to 50%. |
| `replicas` | All five lost power and one stayed dead. They served only after three vouches. | Known: `APowerCutBesideOneDeadMachineOfFiveNeedsAnOperator`. The checker still expects the promise of 0.5.0. |
| `voter` | Beside a dead node one survivor rebooted, the shards split, and both lost power 4 s later. Three of six children needed a vouch. | Known since the rehearsal that found it. A leader suspends a voter only after 30 s of its own silence from it, and this one had just restarted. |
| `pieces` | A Transmission came under a new peer id with bytes and no `started`. Its first rise of upload, 16.0 MB, was not counted, though that of its download was. | Within a [stated limit](../docs/counting.md#the-limit), by reading: it was first heard with bytes. Its first announce was retried and copied. This was not reproduced without the fault. |
| `splits` | With 96 shards, three invented free downloads paid their accomplices in full, with no fault near. | The recorded inputs say that the witnesses were away, which excuses a miss. **Why they say so is inferred:** the planner visits one shard after another, and on four busy cores a round seems to outlast two intervals of 6 s. At the default interval it would need an hour. |
| `disks` | A seeder was credited all but 16,384 of the 64 MiB that a proved free download backed. | **Not traced.** The bytes are held and not lost. The other 23 were paid in full. |
| `overload` | The cluster was not fully replicated for 107 s while it was overloaded, so two of its three faults were not reached. | Nothing states a time for that. It recovered once the load had fallen. |
| | Two such seeders had 4 of 64 MiB held, and one invention was paid. One verdict called a report missing that had come. | **Not traced.** The planner counted as away for most of the run. That witness's clock was slow and its join took 0.7 s, and the claim was credited. |
| | Only 55 recorded announces were refused as busy, of the 100 that are needed. | So that promise is only weakly checked. None was a `stopped` or `completed`. The second generator was told to try again 252,052 times. |

Over all runs 233 inventions were judged, and 4 of those were paid. Another 55 were paid because a fault had kept the witnesses away. So a cheat that usually answers gains from any outage of two intervals, as the method allows.

## The checker's errors

Fourteen rehearsals on earlier commits showed four. Other models judged the first two of these, and nobody the last two.

- It required `/readyz` to fail within 2 s on a node that links with a suspended one and lacks its partner. That node is not alone, and so has an election's grace of 5 s. This one fault now allows 6 s.
- It excused a paid invention only across an outage that the feed reports. Its first mend excused all long series of random faults, and was rightly refused as too wide. Now the torrent's recorded inputs must show the absence, and a fault must explain it. Every other invention is judged.
- It required the last byte of a deaf Transmission that passes its last run's total and stops within 125 s of resuming. That is `ADeafTransmissionsQuickSecondRunLosesItsLastRise`, and is probably the byte that earlier checks lost. Just that byte of just those clients is now allowed.
- Its bans of ports also refused a few of the second generator's peers. That one refusal is no longer a failure there.

## The scripts of earlier bugs

The scripts of 97 earlier bugs in credit, verdicts, the cluster, guards and sites ran on the frozen code. Those of 73 more, in totals, counting and data, ran on d68fa88e, shortly before it. Those that move a site in were given `--enforcement convict`.
All passed but two that also fail on 0.6.0: a half-closed write gets 503, and the known histories that count too much. One script could not run in its temporary folder, and got the right refusal when it was run alone.
The scripts for heavy load, for S3 stores and for the tools, and the two longest, were not run.

## Not checked

- The rows above that say "not here", separate machines, slow links, a held upgrade, and anything that takes days.
- The new checks of idle seeders and relaunches were not shown to fail on a build with a fault. The older checks were, on doctored records of 0.5.0.
- In `upgrade` the clients whose prices 0.6.0 is known to get wrong begin only after the switch.
