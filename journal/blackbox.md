# What the black-box check found

## Problem

The fault simulator shares its authors' reading of the promises, and leaves out the ports, TLS, the snapshot files, the archive and
real time. So a second checker was written from the manuals and the binary alone, before any of the product's source or tests were read.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| Seeing a lost announce | Runs of two or three announces, whose `stopped` carries bytes that nothing repeats | Long sessions, in which the next counter makes up for the loss |
| Checking totals | One sweep in order of time for each member: between what was acknowledged and what was sent, and never falling | Porcupine. `claimed` may lag an acknowledgement, so it is not a linearizable counter. |
| Checking a torrent's shard itself | Porcupine on snatches and scrapes, which are one | Nothing, which would miss a stale read there |
| An announce without an answer | Retry until it is acknowledged, so that every total has one right value | A range of totals, in which one loss and one doubling could both hide |
| The gap at a fault | The longest silence on any of 64 evenly probed torrents | The longest silence overall, which is nil while any shard serves |
| A check that had no cases | Fails | Passes |
| Credit entries against totals | Each reading must lie between the totals read before and after it | Equality, which a release between two reads would break |
| A restore | Bounds for each member, from the claims around the backup. Most members have none during it, and so one right value. | Stopping the load for the backup, which leaves outboxes empty |
| Knowing from outside that findings were spilled | The outbox gauge falls by 4,000 while their member shard is down | Waiting a fixed time, and passing whether or not they were |
| Finalization within 10 s | A printed figure | A check. It is a target, and a busy test machine would fail it. |
| What a slow disk does to p99 | Stretches of one window's length with and without it, in turn | The start of the run as the control, where no window is due yet |

## Runs

Separate machines are three nodes of 4 cores and a client of 8, all AMD EPYC virtual machines joined by tunnels. Each run there had
20,000 announces a second, 2 million peers, and a window and interval of 20 s.

| code | where | faults | result |
| --- | --- | --- | --- |
| just before 5e504d7 | one machine | 7 | **Promise 2 failed** in 18 of 57 cases. All else held. |
| 5e504d7 | separate machines | 63 in 10 min | **Promise 2 failed** in 14 of 1,254 cases. All else held, over 10.3 million acknowledged announces and 1.3 million verdicts. The longest gap at one node's loss was 1.6 s. The slow disk missed its target. It stopped short of 200 faults because the machines were needed. |
| 71eada5 | one machine | 7, in each of six runs | All held. |
| 71eada5 | one machine, at 5,000 a second | 84 | Nothing was violated. It exited 1, since no fault cut a node off and that check had no cases. |
| c518de5 | separate machines | 208 in 15 min | All held, over 14.1 million acknowledged announces. The checks and the load were those of the first run there. |
| b9522ac to 49a15ce | one machine, at 1,000 to 6,000 a second | 6 runs | After the work on speed: an upgrade from d12384b under load, three spills, restores, and 36 faults with a million peers. Nothing was violated in the product. Two scripted runs cut no node off, so that check had no cases there. |
| aeaafb1 | one machine | 3 runs | The quick test, the upgrade and the spill passed, each with its restore. |
| aeaafb1 | separate machines | 203 in 25 min | All held, on the first try, over 25.9 million acknowledged announces. |
| abee788 | one machine | 4 runs | The quick test, the spill, and upgrades from d12384b and 90e4cfb passed, each with its restore. |
| abee788 | separate machines | 227 in 25 min | All held, on the first try, with a new check of `/readyz`. [The manual](../docs/testing.md#the-black-box-check) has the figures. |

The four runs on separate machines took 35 core-hours.

## Findings

| what was seen | cause | outcome |
| --- | --- | --- |
| A window was finalized when due, though a report was owed and its deadline was far off. No fault was needed. | A missing first report of under 2 s was taken for clock error. | Fixed in f1f1a11. The simulator's 10,000 seeds had not shown it. |
| The same, when a fault had held the join back and the second report began before the join was logged. | Holes were found by time alone, though `seq` showed one. | Fixed: a first `seq` that follows no earlier one means that a report is owed. |
| A node whose disk was held to 20 operations a second refused 24,162 of its 100,000 announces. | Its copy of the directory stood still for whole syncs. | Fixed. Later runs had no refusal. |
| With that disk, p99 rose from 30 ms to 250 to 900 ms on all nodes for 2 s. | One long sync counted as four, so healthy nodes were called slow and leaders went back to the slow one. | Fixed. The worst second at c518de5 had 123 ms. |
| With one link cut, announces were held for up to 2.8 s. | The third node took over late. | Shortened. p99 was about 1 s at c518de5, and 0.7 s at aeaafb1. |
| "Stored data is damaged" was logged for a snapshot that was only declined. | The receiver's refusal read as a short file. | Fixed. |
| With no fault, p99 rose from 25 ms to 150 to 330 ms for 5 s after each window was due. | Windows are finalized together, on nodes that were 70 to 85% busy. | Not settled here. [Performance](../docs/performance.md) measures it. |
| Against controls one window long, a slow disk raised p99 in all three trials: from 44, 35 and 31 ms to 90, 45 and 83. | Not traced. Commits then wait for both other disks, and two nodes lead all shards. | At abee788 the rise was 1 to 4 ms. Those nodes were 70% busy and the earlier ones 80%, so the code may not be the cause. |
| At aeaafb1 a power cut of all nodes cost 4.6 to 8.8 s, where the longest at c518de5 was 4.4 s. | Not traced. The run was longer, with twice the history, and on other machines. | It was 3.8 to 6.1 s at abee788. The target for a restart is 10 s. |
| At abee788 one cheat was `guilty` with a report unsent. It would have covered the start of the claim's span, and ended 23 s before the window. | A window waits only for reports of itself and the interval before it. The claim spanned 47 s, since its trial had waited 37 s for a join. | As [windows](../docs/method.md#windows) states. The check left the case out for another reason, that the witness might have been given up. It showed in the printed counts of verdicts. |
| Twice a node refused about 3,000 announces at once when another was paused. | Not traced. Its own pause had ended a second before, so its room may still have been shrunken. | Open. The other 31 pauses had no refusal. |
| With A's old disk, the last shard served again 9 s after B's return. With an empty one it took 5 s. | Not traced. Snapshots were arriving throughout. | Open. No target covers it. |

## Wrong guesses

- The first failure was reported as a silent witness being given up too soon. The cause was the short first report.
- Two nodes found their identity file cut short after a power cut, which looked like a missing sync in the product. Both ran on a
  copy of a disk that the fault script had never synced. They rebuilt themselves and lost nothing. The script now syncs its copy.
- The first table of costs charged thousands of refusals to the wrong faults, because a partition is journaled some 0.3 s after
  it begins. The last half second before each fault is now left out of the counts. No check was changed.
- In the first runs no cheat was convicted, so "never guilty with reports missing" had little to bite on. A conviction takes about
  60 witnessed claims. Only the two longest runs convicted any, so the one-machine test is weak on this point.
- The first check of a restore failed: replay covered 22,324 verdicts and members had 22,206. The checker had not read the members
  that trials import. It now reads all of them, and the comparison is unchanged.
- The simulator was assumed to cover spills, but its load never queues 4,096 findings. With `SpillFindingsMin` set to 1 through the
  compiler's overlay, 400 seeds passed at 11b1cb7, and the first 40 fetched 45 spilled batches.

## Changed tests that were reviewed

| change | as strict as before? |
| --- | --- |
| The simulator no longer replaces a node whose admission is unanswered | Yes. The operator's command was rightly refused, and no checker changed. |
| A planted bug is looked for in 30 failing seeds | No, but it was replaced in ec6b847 by a run with only that promise's checker, which is. All ten bugs are caught. |
| The roster's test counts only moves of shards | No: its fair share still counted the two groups that were left out. It passes with the smaller share. |
| The audited replay test runs twice as long, and orders its serving audits | Yes. The assertions and the seed are the same. |
| A ring's swarm may be led by a cheat of another case | In part. Each member of the case is now checked, but the least backed need only be suspect. |
| The scorer's twin tolerance (0.03 to 0.05), the passive conviction (60 rounds to 80) and the test of α (300 members by 120 trials to 200 by 80) | No. None is a fault test. The second follows a change of the rules. |

Every test that the work on speed changed or deleted was read as well, from d12384b on. No fault test's limits, timing, workload or
seed was eased.

| change | as strict as before? |
| --- | --- |
| The simulator replays windows through the product's `window.Replay`, and no longer compares digests itself | Nearly. A packed record keeps 8 bytes of the digest where it had 16. The checker still compares every recomputed finding with the one that its member took. |
| The test of chunks accepts a prefix of the digest | Not at first, since an empty digest passed. It now requires 8 bytes. |
| The simulator jams links, runs long queries aside, and wipes each frame after its delivery | Stricter. The new random draws mean that a seed plays another story than before. |
| `core/window/seal.go` may import `sync` | No, by that one file. The simulator still compares replicas byte for byte. |
| The judge's golden test turns `compact_history` off | Yes: its digest is unchanged. A new test requires the same results from packed inputs. |
| The tests of frozen snapshots take pieces | Stricter. The fuzzer now also requires that later commands leave a frozen snapshot alone. |
| The backup test's fake locks around each copy, as four now run at once | Yes. The assertions are the same. |
| `TestBytes` is gone from the console's plots | Yes. `TestFormatBytes` covers the formatter that remains. |
| The rest | Yes. They follow renames and new signatures, add cases, or went with the code that they tested. |

## The run at feature level 2

Commit ab839fe ran once, as three nodes in network namespaces on one busy machine, since no separate machines could be had. For 6 min 48 s it was offered 20,000 announces a second
over HTTPS, with 2 million peers, through 27 faults: kills, pauses, partitions, 10% packet loss, empty and old disks, and simulated reboots. None of the 26 checks was violated, over 6.72 million
acknowledged announces, 826,762 verdicts and 1,412 decisions by staff. The longest gap in acknowledgements after the loss of one node was 1.49 s.

| what was seen | outcome |
| --- | --- |
| In an earlier run, a window did not wait for a lost report when the witness's clock was behind. | Fixed. The time until the session was last heard is a gap too. |
| In an earlier run, peers that restart with two or three keys lost bytes: 85 of 150 with two. | Fixed. None of 150 ends short. |
| The check of missing reports proved nothing at level 2, since a half-backed claim reads `insufficient_evidence` anyway. | The leecher now backs the whole claim, and a control guards that. The control is weak, since one other verdict satisfies it. |
| With 10% loss on one node, 79,286 of 824,910 announces were told to try again. | Not traced. |
| One node was found sick 8 s after its restart, wrongly. | Open. |
| p99 was 513 ms before any fault. | The machine was busy, so this run says nothing of speed. |

It had no delay, real power cut, slow or full disk, wrong node clock or closed audit.

## Closed audits, and separate machines at feature level 2

The promises were listed again from the design and the manual, and set against the checks.

| promised, and not checked | now |
| --- | --- |
| A missing report never gives `guilty`. | Nobody was convicted, so no verdict could have been guilty. Closed audits now convict inflaters, whose later claims then meet witnesses with and without reports. |
| Complete reports give other verdicts, which is the control of that. | One verdict satisfied it. Now every trial with complete reports is a case: an honest member's must be credited, and a convict's guilty. |
| Conviction takes the bar, less the two best machines. Two liars convict nobody, and nor does a thief while the owner is active. | Members play each part. The bar is recomputed from the record, with every reported audit taken for a win. |
| An inflater is paid only what it sent, and an impossible speed makes a suspect. | Checked. |
| An assigned witness's lost first report is missed, though its join is late. | Checked, as is a clock that is behind by less than the grace. |
| Totals are exact in a storm, and for a member with thousands of peer ids. | A quarter of the traders make a storm, and a few draw an id for each run. |
| A bridge pays once. | It was one test's own comparison. It is now a check of the record, so it runs on any machines. |
| `/readyz` never fails everywhere for one sick node. | Checked. The tail and the status during a sickness are printed, since they are targets. |

The witnesses are played through the API. Real ones would have needed the wire protocol in the checker, and could not have been made to lie or to lose a chosen report.

Each of the 35 checks rejects a doctored record. Two bugs were also planted in the binary, through the compiler's overlay. With `window/session.go` of f800fdf,
14 of 81 verdicts with a missing report were not marked. With a judge that convicts despite a missing report, all 12 such verdicts of the convict were guilty. The earlier workload had neither case.

| what was seen | outcome |
| --- | --- |
| After a pardon, a member claimed 1 PiB in 0.2 s and kept good standing. It showed as 4 decisions by staff in five minutes, where dozens were expected. | Only a claim that something backed counted as too fast. Fixed in 4dbcfac, and now a check. Nothing had been paid. |
| The new control failed at first, for witnesses whose clock is an hour ahead. | The control was wrong. Such a witness's periods leave the time from its join uncovered, so its reports are not complete. It is left out of the control, and stays in the check. |
| The bridge's check failed in its first large run, with every balance equal. | Its floor, that half of all members are paid, was made for the small test, in which most members upload. It is back there, unchanged. |

Before separate machines could be had, three runs in network namespaces on one machine had loss, a choked link, a full disk, a bridge or an upgrade from 36a7eba.
A fourth had node clocks that were 15 s or an hour off, also through kills, partitions and an empty disk, from an overlay of `time.Now`. None broke a promise.
A later one found that a killed HTTPS node could not start again at once, in one of about 20 restarts, because its TLS child still held the port. That was fixed in 9f0da5d.

### The runs on separate machines

Commit 9f0da5d ran once, on nine AMD EPYC virtual machines joined by tunnels. One plan of 30 faults struck two clusters at once, over 11 min 24 s. Both served HTTPS, with a window and interval of 20 s.
The faults were restarts, kills, a pause, power cuts of one node and of all, partitions, a cut link, empty and old disks, clocks that were 15 s or an hour off, 200 ms of delay, 2 to 10% loss,
a link of 5 Mbit/s, stalls, 32 busy loops, and slow and full disks. Each sickness lasted 16 to 25 s. A node with 10% loss or the choked link was excused from answering within 10 s, since that fault also lay between it and the clients.

| | one site | three sites, 30 to 80 ms apart |
| --- | --- | --- |
| Nodes, peers and announces a second | 3 of 8 cores, 2 million, 20,000 | 3 of 6 cores, 200,000, 5,000 |
| Beside that | An upgrade from 36a7eba, with a step back and a power cut in it | Two UNIT3D bridges, and a power cut of MariaDB on 2 cores |
| Announces acknowledged; verdicts; closed audits | 12.9 million; 1,593,774; 19,310 | 3.3 million; 299,126; 2,158 |
| Checks passed | 29 of 34 | 34 of 35 |
| Longest gap after one node's loss; after a power cut of all, which lasted 5 to 7 s | 1.5 s; 10.4 s | 2.0 s; 9.1 s |
| p99 through the healthy nodes, from 10 s into a sickness | 29 to 48 ms, none refused | 78 to 578 ms, none refused |

Before the first fault the one site's p99 was 1.8 s, on 36a7eba and just after the import. Its windows were finalized up to 7.6 s late.

| what was seen | cause | outcome |
| --- | --- | --- |
| **One member ended with 160.6 of its 245.1 GB**, which failed three checks. Its 12 clients drew about 85 peer ids a second on one torrent. | The quota of ids is divided among the shards, so it is scarce at 25,000 on one. In a rig with a share of 4,000, the loss begins at id 3,209. By reading, only four records are then taken over in turn, live ones too. No fault is needed. | Fixed, and checked below. The smaller runs never drew so many ids. |
| **The bridge fell behind for good**: 19,926 of 25,306 balances differed when they were last read, up to six minutes after the load. | One `INSERT INTO history … SELECT` ran for over 44 s and held the bridges' lock. Lock timeouts began in the second minute, before the power cut. Its query plan was not examined. | Open. At 4,000 a second with 120,000 peers, on one machine, the site ended level. |
| Five of 723 verdicts with complete reports read `insufficient_evidence`, which failed both controls. All five had a witness that rejoined. | Traced below. It errs toward no conviction, and never showed on one machine. | Fixed in 371b87a. |
| On three sites a node with 200 ms of delay was not found sick in 25 s. | Not traced. | Open. No promise covers it. |

No other total was wrong, no honest, framed or robbed member was guilty, all 1,631 verdicts with a missing report on the one site were marked, and every replay was identical.
An earlier start on such machines was given up after 100 s, unjudged, because they were needed. The code that followed 9f0da5d was not run there.

### The runs past the quota of peer ids

The lost bytes were checked again on one shared machine, with three nodes in network namespaces and their data in memory. Each run had HTTPS, 12 torrent shards, 600,000 peers and a window and interval of 20 s,
and offered 20,000 announces a second. The faults were three kills, three pauses, stalls, two empty disks, a copied disk that was later put back, and a reboot of all. Other work overloaded the machine, so the runs say nothing about speed.

| | bf2dd03 | 94c3430 |
| --- | --- | --- |
| Length; announces acknowledged, and unsent for overload | 9 min 30 s; 10.8 and 1.1 million | 8 min 1 s; 9.5 and 0.5 million |
| Peer ids of the churning member. Records are taken over from 25,000, and the share is 33,333. | 37,300 | 34,518 |
| That member's upload | 233 GB, exact | 217 GB, exact |
| Verdicts; closed audits | 812,171; 19,867 | 692,799; 17,061 |
| Checks passed | 32 of 34, with no violation. The schedule lacked a partition, so the two checks of a minority had no case and failed. | 34 of 34. One node was also cut off for 8 s. |

The churning clients keep one key and one run for each id, so these runs could not show the following. They were found by reading, and reproduced on one shard with a share of 8. Each is exact below the quota.

| past the quota, a peer that has lost its record | bytes sent | counted | outcome |
| --- | --- | --- | --- |
| announces under two keys | 2,000 | 4,000 at bf2dd03. Twelve such clients counted 1.51 times their bytes. | Fixed in 371b87a. |
| has an earlier run's announce with `seq` replayed | 1,010 | 2,000 at bf2dd03 | Fixed in 371b87a. |
| has an earlier run's announce arrive late, within the grace | 1,010 | 1,500 at 371b87a | Fixed in ccc423a. |
| has that late announce replayed after the grace | 1,010 | 1,500 at ccc423a | Fixed in d8456e7. |
| stops within the grace of a restart under a new key | 1,500 | 1,000 at ccc423a, which holds that announce back | Open, and in the manual. |
| restarts under the same key, without `seq` | 1,500 | 1,000, as before bf2dd03 | Open, and in the manual. |

No black-box run covers ccc423a or what followed it.

### The five verdicts with complete reports

The product was wrong, and rejoining was not the cause. A session began no later than the logged time of its first report, with no tolerance. Only the rejoining witnesses send a report within about 15 ms of a join.
If logged time lagged their clock by more than that, a gap opened that no report could fill. Four of the five had joined during a node's clock fault. Their raw record was not fetched, so their offsets are inferred.

With the clients' clock set 200 ms ahead by an overlay, 100 s of load on real processes gave `insufficient_evidence` for all 28 honest trials with a rejoining witness and complete reports, and for none of 33 with a steady one.
After 371b87a, which allows 2 s, it gave that for none of 31. On one machine all share a clock, so the workload still has no witness that is slightly ahead.

### Changed tests that were reviewed last

| change | as strict as before? |
| --- | --- |
| From 66ff4dd to d8456e7 | Yes. Tests and cases were only added. The test of clients that take turns fails in all five cases without bf2dd03. |
| `TestRefusalsReachNoSwarm` swaps its first two requests (6fdf463) | Yes. It has the same requests and exact counts, and passed 100 times. It no longer sends a malformed request before the node's copy of the directory is filled. |
| The control leaves out witnesses whose clock is ahead | Yes. The old control needed one verdict, and the new one judges each. Those witnesses are an hour ahead, and stay in the checks of missing reports. The condition excuses any clock that is ahead, so it must become 2 s if the workload gains a smaller error. |
| The floor on members paid moved to the bridge's test (fda97e8) | For that test, yes. A run by hand now needs only one member paid, but each balance must still equal the ledger's and cover the member's credit. |

### The test of backups under kills

It had failed at one member's 4,096th peer id on a torrent, and its peers had then been spread over 16 torrents. It also passed if no backup was whole. The first workload is back, two members begin at
4,096 ids so that the default four backups meet the case, and a run without a whole backup fails. Of 200 backups 156 were whole, and 153 at 9f0da5d. All of those restored exactly.

### Changed tests since f800fdf

| change | as strict as before? |
| --- | --- |
| Two tests of previews, and the floors of a storm's credit | No. Each file had been overwritten by a new one of the same name. All three are back. |
| The bound on one member's peer records | No: two equalities had become ranges. They are back. |
| Generated histories may count too much only by the bytes of an imitated run | Stricter for each history, but the cap of one in 200 was gone, and clients with `seq` were excused too. Both are mended. |
| The tests of a trial's clock, and of a forgotten swarm | Yes. They follow the new order of bets, and each has a successor. |
| The test of a plain port beside HTTPS went with the move of TLS to a child process | No, since nothing tested that setting. A test on a real node replaces it. |
| The tests of damage wait until the tables stay the same, and the simulator fills disks | Yes, and stricter. No assertion changed. |
| A full disk, a flat state, and flaky witnesses with a silent machine | Stricter. Each has its lost case or limit again. |
