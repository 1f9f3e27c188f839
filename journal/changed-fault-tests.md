# Fault tests that changed since 79328b7

A test may be replaced only if it is wrong, by one as strict, and someone who did not write the change must check it. This table has those checks. All the checkers were models.
"The reviewer" made the last check, and wrote none of the product's code. That check was by reading the diffs, unless a row says otherwise. Earlier checks are as their authors reported them.

The release's tests of `internal/core` and `internal/frontend` were also run once, in their later form, with level 2 as the default. Six failed, each where it expects a rule of level 3. Five have their form for level 2 back, and the sixth failed only on a new case.
[Tests that had weakened](tests-that-had-weakened.md) says what the restored ones require.

| test | change | checked by | verdict |
| --- | --- | --- | --- |
| Simulator: `heal`, lost-disk scenarios | The operator also vouches after a reboot beside lost data; the scenarios wait `newsDelay` first | a tester; two earlier reviewers (the first found it weaker); the reviewer | Old rule wrong (F2); narrowed since |
| Simulator: witness workload | A refusal is taken if 16 overdue windows earned it | a tester; the reviewer | As strict. An exemption in the finality checker was reverted |
| Simulator: switch of level | 1-2 became 2-3; now 1-2, 1-3 and 2-3 | two earlier reviewers; the reviewer | Restored. No seed stays at level 2 throughout |
| Planted bugs | Two follow moved code | another developer; the reviewer | As strict |
| Black box: broken connections, clocks ahead, site's pay, hang-ups | Fewer excuses | two earlier reviewers; the reviewer (not the workload) | Stricter |
| Black box: credit entries' guard | Weakened, restored | two earlier reviewers; the reviewer | As strict |
| Black box: upgrade, rebuild, HTTPS, pause | Any earlier level, more nodes, shared functions moved | an earlier reviewer; the reviewer | As strict |
| Generated and rare histories, imitations | `heldAtTheEnd` added, then removed; replayed without imitations | a tester (found it weaker); another developer; the reviewer | Stricter; level 2 restored |
| Tier histories (new) | Excuse losses in histories marked ambiguous | another developer | Weak there (up to 42%) |
| known_counting_test.go, known_tiers_test.go | Seeds and cases added; fixed seeds and cases moved to ordinary tests, also with the rules for late requests | the reviewer | As strict |
| sessions_test.go | Clock ahead, refusals in arrears, numbering on | two earlier reviewers; the reviewer | Old one wrong at level 3 (K66); level 2 restored |
| Shard scenarios `audits`, `usage`; spoiled trial; undialled win; free download without a sample; reply's end | Moved to level 3's results | the reviewer | Level 2 was lost; restored |
| Scorer's invariants and golden digest | Ran only at level 3, but for the digest | the lead developer; the reviewer | Level 2 restored |
| Evaluation: enemies, scenarios, recorded traces | Ran at level 3, but for one scenario | the reviewer | Level 2 restored. Storm and lying-host floors stay level 3 only |
| Evaluation: conviction floors; real clients' trials and verdicts; demo | Undialled cheats are referred | testers; two earlier reviewers (the first found it weaker); the reviewer | Old rule wrong at level 3 (F1); kept at level 2 and with open ports (not the demo) |
| Referred tripler's cap of one half | Holds for the four clients together | an earlier reviewer; the reviewer | Weaker for Transmission; a trial backs its whole request by design |
| The tripler's bound | By swarm, from scored claims; a trial's whole request | the reviewer | Old one wrong. The new one is looser for each trial but drops pending claims; its author measured it lower in 16 of 16 |
| Unconnectable conviction at level 2 (`TriplingProxyAtLevel2`) | Unchanged, but CI skips it | the reviewer | Depends on chance. It was behind a flag at 79328b7 too |
| Disturbed trials (new since the release) | Its excesses became whole blocks. A second test wanted a suspect from small ones, and now wants `good` with a low belief | the reviewer, who ran the first form | **Weaker in part.** Its first history makes no suspect again. But the belief in that honest member falls to 0.19, where the test asked for 0.9. A tripler has the same trials, so it is [a trade](bugs/tails-of-blocks-make-a-suspect.md) |
| Slow join, late copy | Known bugs narrowed | the reviewer | As strict: the old slow join is an ordinary test, and the late copy still fails for a deaf client |
| `TestAStormThatFillsEveryLinkDoesNotKeepMoving` | New, and never edited | the reviewer | Replaces nothing. Its limits (60%, 4 elections in 90 s) fit the present code |
| Narrow leader gives way | 30 s became 10 s, one more case | the reviewer | Stricter |
| Inflater as only first seeder | A known bug became an ordinary test, and a known bug again when the fix was undone | the reviewer | As strict as the first known bug. It had lost one of two cases, which is restored. The honest first seeder has one more case |
| Throttle (new since the release) | Two full-buffer tests, jitter and 3 s cases; unasked faker | two earlier reviewers | Weaker, each a known bug |
| Abandoned write (c87b810) | Weakened | another developer | Reverted |
| F58's case | Became an expected failure with its undo | nobody at the time; the reviewer read only its journal | Open bug |
| Replay's `Expired`, pin from a file, a storm's single audits | Lost, restored elsewhere | two earlier reviewers | Restored |
| staff_test export; forwarded address; access log's times; witness crash | Expect F25's and later fixes | testers (API); the reviewer | Old ones wrong |
| Backup's failed download | Injects an error that is not retried | the reviewer | As strict, since unavailability is now retried |
| Two tests of damaged history; WAL's last frame | Set-up; comment | another developer; the reviewer (WAL) | As strict |
| Bridge: download's wait | Tighter bound | the reviewer | Stricter |
| The other most changed files: level1, tend, clients, reconcile, passkey_use, storm, spool, utp, harness, frontend, site, plain_port, bridge_credit | Shared functions moved, signatures, cases added | the reviewer | As strict. Of functions that moved to other files, only the calls were read |
| Cheats in outages (a known bug) | Became an ordinary test at 4.9%, and a known bug again at 5.5%, but on another seed | the reviewer | The new seed was not needed. The first is restored beside it, with the same limit of 5%. They show 5.5 and 20% |
| Members at one endpoint | The known bug became ordinary tests, in which the witness reports a call at its own port | the reviewer | As strict, since the fix changes the report, and the shard, the witness and real clients have tests of that. The control with a proxy each was lost, and is restored |
| Shard scenarios; an imported peer's first claim | Follow the split of outages from time that was served elsewhere | the reviewer | The transcript printed both alike, which is mended. The other is as strict |
| A download before a restored cluster's switch | Its wait is no longer required, and a freeleech is tested only after the switch | the reviewer | The old state is gone, since `restore` switches first. New tests restore backups of every level |
| Salvage of a quiet member shard | Wants it named only after an import of balances | the reviewer | Old one wrong: it required a false warning. The true warning is still required |
| Founders' trials; a silent leecher that speeds up | Known bugs became ordinary tests | the reviewer | As strict, with more cases |
| A second hash that is served again; colliding notes; a resume at a backup URL; a `stopped` without its id; a snatch without bytes | Known bugs, or one case of them, became ordinary tests | the reviewer | As strict: each keeps its history and its total |
| Replays of recordings | No longer excuse a charge for overtaken bytes | the reviewer | Stricter |
| Scripted requests | URLs have hashes of 32 bits | the reviewer | Stricter. Small ones had hidden a bug |
| The waits of one request; a node from an earlier restore; renewals; the status's repairs | Cases added | the reviewer | Stricter |
| Set-up of the backups' tests, the empty backup, the real clients' relay | Follow new signatures, the directory's own policy and an optional proxy | the reviewer | As strict |
| Known bugs of counting, after the last campaign | Its failing seeds and the testers' cases were added | the reviewer | Stricter. They are expected failures, so the campaign itself did not pass |
| A slow tier's start at the switch | Became an ordinary test, and a known bug again when the fix was undone | the reviewer | Unchanged in the end |
| WAL: wide damage to the last frame; damage before the tail; a log without its extent; files that are mended | The known bug became an ordinary test with more cases. Damage to the last frame and its parity must now be reported, and the old check runs with the watermark removed. The watermark takes the extent's place, and is among the files that are cut and removed | another developer, who ran those of the log | Stricter. The known bug took a whole log or an error, and the test now requires the error |
| A slow close after damage | The known bug became an ordinary test, which ends the hold after 11 s and also checks the node's data | another developer, who ran it | As strict. The old hold never ended, which is a dead disk. No test waits out the new limit of 5 minutes |
| Cheats around outages, seed 1 | It stopped showing its known bug when audits went to other machines, and is an ordinary check with the same limit. The other seed still shows the bug | another developer | Stricter, with a floor for honest members. It passes by the luck of its seed, as its comment says |
| A late seeder at the switch from level 1; the golden digest of level 3 | The known bug became an ordinary test, and stays a known bug where the history cannot be read. The digest follows the new input | another developer, who ran them | As strict. Level 2's digest is unchanged |
| Replays of a deaf Transmission | The known bug became an ordinary test of the same seed, at both levels | another developer, who saw it fail without the fix | Stricter |
| A token that no copy of the directory has; set-up of the restores' tests | The known bug's case became an ordinary test, and the known bug now has an earlier release's backup. The backups are dated an hour early | a tester, with three mutations, before that date was changed | As strict |
| A passkey that was never saved; Gazelle's calls; a client list that is saved after its call | The first failed once in CI, and always when a pass was made to begin during its call. It aged the call's note by exactly the grace, which put it before what that pass had covered, as real time never does. The note now expires at that moment. The second waits for passes in place of 2 s, and the third repeats its set-up if that took longer than the bridge's last look | a tester | The old passkey test was wrong, and the new one fails on the planted bug. The client list's retry proved less, and is undone |
| Founders' trials, a repair after the snatch, the tiers' clients, the gate's elections, the front end's waits, the watermark; the golden digest of level 3 again | Set-up moved into helpers, gained options that are off, or follows a new name. The digest follows a change of level 3 | another developer | As strict. Level 2's digest is unchanged |
| The alert of a client that hangs up | Its set-up became a function that a known bug shares | the lead developer | As strict: the same steps and assertion |

## Since 2b0a0042

The reviewer of level 4, a model that wrote none of these changes, made all of these checks. "Read" means that the diff was read and nothing was run.
"Restored" means that the strict form is back as a bounded known bug, unless the row says that it passes.

| test | change | how | verdict |
| --- | --- | --- | --- |
| Black box: traders with fresh keys; the deaf restarter | They echo, and the restarter's first run is larger. The deaf traders are `Unproven` after their first run | read; a like history was run on one shard | Weaker. `Unproven` has no lower bound. That history counts 1.3% where level 3 counts all. Restored on one shard only, as `QuickRunsUnderFreshKeysAreLost` |
| Black box and simulator: redirects | Clients follow them, and replays do not | read | As strict for clients. A replay from the same address that follows them counts too much, which the axiom Patience excludes. No fault test plays it |
| Black box: the site's word, concealed trials, upgrades from before 2b0a0042. Simulator: switches to level 4 | Follow the product | read | As strict for what is still promised |
| Simulator: totals after a crash | The known bug now waits as the API does | read | As strict, with the new test through the API |
| Cluster: a stopped shard, an empty node, a replaced link, level 1's streams; the bounds of overload's known bugs | Follow the new readiness; one wait; one deletion with its code | read | As strict or stricter |
| Finality property | More draws; a tie at the seal; a repeated unnamed join is doubtful; assigned later stays lost their slow joins | ran 1,500 seeds | The slow joins are restored, and pass. The old rule for the tie passes too. The rest is sound |
| Scenarios; stays; sessions; gaps of deaf clients | Expect a missing report in more cases, or avoid those cases | read | As strict on safety, and looser on needless waits. A witness that numbers on must now say so |
| Cheats around outages, seed 1 | Moved to level 3 when it failed | ran | Weaker. Restored: 15.3% is paid, where the limit is 5%. The floor for honest members passes |
| A storm with a lying host | The floor is on the mean of 16 seeds, after seed 1 gave 92.45% of 93% | read | Accepted, since the release misses it on 6 of them. The other limits now hold on each. The mean is only 93.09% |
| Convictions in 200 members; undialled cheats; other bounds of credit | Cheats get uTP; all 19 seeds must pass | read | As strict, or stricter |
| Ten known bugs of scoring and two of conviction that became twins | Assert the safe answer | read | Accepted. They are limits and no fixes: the large storm's seeders have a floor of 66%, where 90% was asked |
| Known bugs of the API, ledger, salvage, bridge, scorer, port, restore and witnesses that became ordinary | Mostly renamed | read | Each keeps its answer. The late seeder needs a piece, the history must return, and the bridge's two need level 4 |
| Counting's known bugs that became exact or never too high | Some scripts now mark copies, stragglers or second URLs | read; ran those with second URLs as they were | Marking copies and stragglers is sound. Naming the URLs hid totals of 240 and 140 for 130, one of them exact at level 3. Restored |
| Scripted twins | Exact totals and low known bugs became twins | ran, and read each twin | Most are real. Three are not: rTorrent with two announces under way, and two that ignore `left`. Restored |
| The same: a short run after a removed tier, a removed first URL, the same upload twice, a proxy without ids | The oracle prints a world that Transmission cannot make, or needs two tiers under one name | ran | Accepted, since a second tier gives a real twin by hand |
| The same: a lost reply before a failover, a shorter run at a backup URL, libtorrent with two addresses or at a backup URL, an edit after an announce | Need a whole run's bytes within seconds or minutes, or many stragglers | ran | Accepted as possible, and unlikely. The release counted several exactly |
| Twins that are only in a comment | A `stopped` ahead of its run; a resume after a restore | read | The first is wrong, since its requests prove 60 and 50 count. Restored. The second is real |
| Twins of recordings | 65 are printed | ran; read 12 | Those are real, though some printed orders are not. The rest are unchecked |
| Generated histories, tiers, refusals, a quick restart, recordings without ids | Exact became a bound, with no twin | ran at levels 3 and 4 | Weaker. Refusals of measured clients are restored, and pass. The rest is restored as counts of low histories, with two lost snatches. The quick restart and changed URLs keep their bounds |
| A second machine under an imported id | Replaced by its twin with the higher total | ran | Weaker. Restored: 8,000 bytes count for 10 |
| Two machines in a backtest; four requests at the switch | Expect the loss, with no twin | ran | Restored |
| The comparison of both counters | The target of 2% is checked from 20,000 histories on, and no longer from 2,000 | read | Changed when a sample gave 2.13%. The target is met on its own sample only, and the default run does not check it |
| A relaunch's first announce | Counted for a while, against the design's rule | ran at levels 3 and 4 | Its author took it out. Neither level counts it |
| Packets of a trial by uTP, a new test | A spread of 5 became a difference of means of 5, after it failed once under load | read | Weaker, and not restored, since the first form fails at random. That it fails without the lockstep is derived, and was not run. libtorrent still sends about two more packets for long requests |
| A slow tier's start and a failover at the switch | They try the switch to level 4 at every request, in place of one at the switch to level 3 | read | Stricter for this build. From level 2 they require only that nothing is too high |
| Hybrids in the directory | Both hashes count, with a handover | read | As strict in the directory. The shard's tests of the totals were not read |
| Quotas | Seven tests run at level 3 only. Level 4's allow a loss of 2%, or 40% without tracker ids, far past the quota | read in part | Weaker, with no twin, and not restored |
| Real clients that may lose, a new test | Transmission's restarts, edits and new passkey need only not be too high | read | No twin is shown, so it does not establish that these are exact wherever the release is |

## The upgrade from levels 1 and 2 straight to level 4

This black-box test failed at first. It is [now mended](carrying-records-over.md), and runs without the flag below. In five runs of six, 2 to 16 of about 700 members' totals were low, each by about one announce, at the moment of the switch. The losers that were looked at restart under a fresh key, and have no tracker id since those levels give none. The switch to level 3 lost nothing.

- A first attempt excused only the rise after such a restart. It did not cover every loss, and a checker found its twin only partly shown, so it was taken back. Bytes that the old counter was holding back are the likely rest; that was not traced.
- The test is unchanged by default. CI runs it with `-keyed-runs-wait`, which keeps those clients idle until the switch, so that everything else is still checked. That is weaker, and nobody else has checked it. The upgrade from the last release runs whole.
- Staying at level 3 for two intervals would give every live client an id first. It was not built, and would bring back that level's faults in converting level 1.

With that flag, one run of four still lost part of a download. A model of the check's traders traced it to `seq`: a `started` was missing at the switch, and the old counter was paid for it without seeing the later numbers. That lost bytes in 33 of 2,500 histories, from level 3 too.
The old counter now reads all of that client's numbers until none is missing. The model then lost nothing in 1,500 histories of each kind of trader, and `TestShuffledRunsCountExactlyAcrossTheSwitchToLevel4` keeps the case.

## Counting after the axiom Turns

A tester who wrote none of these changes checked them. A twin is accepted if real clients can send the same requests. "By hand" means that the order which the oracle prints is not real, and the tester found another.

| test | change | verdict |
| --- | --- | --- |
| Generated histories and disturbed recordings | Measured clients no longer followed the redirect of an overtaken request | **Wrong, and restored.** Real clients do follow it, and were [counted too high](counting-by-turns.md#the-axiom-was-false) |
| Three cases of `TestRunsOfStockClients`, one of `TestDisturbedRunsWithoutTrackerIDs` | A deaf Transmission that started twice loses a run | Accepted, by hand for three. A second tier with the same name has its `stopped` fail, and sends it again with both runs |
| `checkHistory` | Allowed a deaf Transmission `carriedBytes` after a copied start | **Removed.** Seed 4144 loses the end of a run, though its `stopped` is too small to hold both. The default seeds pass without it, and at least 8 of the first 4,600 did not. `TestKnownBugACopiedStartCostsADeafTransmissionTheEndOfALaterRun` has the case |
| `TestAScriptsQuickRunsAreCounted` | A smaller run that goes on counts 30, and not 42 | Accepted. A script that copies and reorders its requests sends the same. No stock client does so within milliseconds |
| A failover around the switch | 675 of 700 | Accepted, by hand, and the comment's twin was replaced. The real one needs another tracker in the second URL's tier |
| An imported client that has moved | Counts after two intervals | Accepted, since a second machine sends the same until then. What outlasts the client is now `TestKnownBugWhatOutlastsAnImportedClientCountsItsPast` |
| rTorrent's resume at a backup URL | A known bug became a twin | Accepted. Its author measured the overlap, and the tester saw an announce without an event at a second tier that had no `started` |
| aria2's outage without ids | Its twin was thought unreal | Accepted. Debian's aria2 sent a second tier `started` with its running totals |
| A leecher's resumes at a backup URL | Two known bugs became twins | The first is accepted: files are copied into place and rechecked. The second had none, and its author made it exact |
| Unmeasured clients without faults, or refused | Two known bugs became exact or `keptTotalsTwin` | Accepted as possible, and unlikely. It needs a client that keeps its totals, an overtaken start and a lost resume. anacrolix's keeps them, by its source; none was run |
| The same test | Left out deaf Transmission | **Restored** as `TestKnownBugADeafTransmissionLosesBytesInGeneratedHistories` |

The withdrawal gave `TestClaimedLagsWhileAnAnnounceIsHeldBack` its earlier twin back, deleted the test of the axiom itself, and returned 12 replays to the known bugs. Most of those are exact again by other rules. Nobody else has checked these three changes.

### Totals that this check found wrong

| history | counted | the release | now |
| --- | --- | --- | --- |
| Real libtorrent announces before its first whole piece, finishes, and has its URLs edited. A new rule took `left` for proof of a reset | 10.8 MB of 8.4 | exact | The rule is gone |
| In a backtest, the `started` of a client's second port is 40 s late, or it resumes with no `stopped` | 1,800 of 900 or 1,000 | 900 | A second machine needs a first that has been uploading for over a time-out, and does not start again |
| After an import and an outage of two intervals, a second machine is heard first | 8,000 of 0 | not run | An outage is no silence |
| A deaf client resumed after a backup, and reaches the restored cluster from a new address | 0 of 900 | exact | Its new requests count. A scanner's replay of requests that never arrived would count then too |
| One of a Transmission's URLs is another tracker's | 2 of 12,000 too high | 1 of those | One is fixed, and one is a known bug |

What outlasts an imported client could be left out by taking the first request from elsewhere for a base. That would cost an interval's bytes to every client whose address differs from its row, against the promise of moving in, so it was not built.
Nothing was too high in about 35,000 other histories of tiers with scanners or another tracker, 4,500 with parked records, or 50 seeds of each client across the switch. Delaying arrivals into batches of one time found nothing either, but it also missed a known fault of that kind.

Two campaigns of 1,008,000 histories with faults and up to 60 announces ran under the restored workloads, on 56057b57 from seed 2120000000 and on c3f516cf from 2140000000. None was too high.
Stock clients with losses lost 2.44% and 2.45% there, so both runs fail the test's check of 2%. On the target's own sample they lose 1.93%, and level 3 loses 2.16%.
Two deaf machines at one endpoint count 7.4% too much in 6,000 histories of up to 150 announces, where level 3 has 8.4%. With up to 60 it is 9.7% against 5.1%, which misses that target.

## The feed's delay, causal time and partial proofs

A tester who wrote none of these changes checked them.

| test | change | verdict |
| --- | --- | --- |
| The black box's "claimed follows within 5 s" | A row of a `delayed` page was held only to the page's time, and to nothing if it had none | **Too loose, and replaced.** A feed that always said `delayed` would have passed. Away from faults every read is again held to 5 s |
| The outbox watch's scripted shard | One that is down fails with `ErrNoLeader` | Accepted. The router returns that error, and a new test requires a 503 after the former one |
| The backup's fake cluster | Its entries have causal times | Accepted. The two former known bugs keep their cases. The fake makes those times itself, so they test only the cut, and the hosts' clock has its own tests |
| `TestTheFeedSaysThatAShardIsCatchingUpAndGoesOn`, `TestAToursEarlyPieceProvesNoLaterSurplus` | Were known bugs | Accepted. Each keeps its assertion |
| `TestOneForeseenPiecePassesNoTour` | Asks whether the challenge is passed, where the known bug counted reported pieces | Accepted. It allows 0 of 128 tours, where that allowed 3 of 8. The piece is still reported, and two more tests require that the shard asks again and that it proves one byte |
| The oracle of reused peer ids | One excuse is narrower | Accepted |
| `TestCoreIsPure` | Allows `crypto/sha1` | Accepted. It has no clock, I/O or randomness |

The new check of 5 s is also stricter than the first. From level 4 it holds a reply without `delayed` to 5 s during faults too, and a member's read to its `complete_through`. Only a reply that says `delayed` without a time, during a fault, has no lower bound.
It found nothing stale in the runs with faults, membership, splits, an upgrade and a spill. The run with a spill had stale pages on a busy machine before, and the feed only states a backlog and does not shorten it. If that comes back, it is a miss of the promise.
One of the two runs with a spill failed on late verdicts, on three shared cores, like [an earlier one](reads-wait-for-the-outbox.md).

### Finality at seed 466

`TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` failed at 9 of its first 3,000 seeds, all beyond its default 300. In each a claim lacked a report although all had come. None was sealed as complete wrongly.
In seed 466 a witness repeats its join 87 s after its stay's end, and its final report comes 76 s after that. A second stay under the same peer id that lost its reports sends the same, and promise 2 says that it is waited for.
So the oracle was wrong, since it knew that twin only if the final report came first.

To call such a stay doubtful would have excused all its windows. The oracle now computes the time that the twin would owe, and excuses only claims and windows that touch it. Three of the nine also need a wrong clock.
Seeds up to 15,000 showed three more, in which the twin is waited for longer than I had first computed. The check that nothing owed is sealed as complete is unchanged. Nobody else has checked these two replacements.

## The last changes of level 4

A reviewer, a model that wrote none of them, checked these at 0fbbf2c0. It read the diffs, and ran only what a row says.

| test | change | verdict |
| --- | --- | --- |
| The black box's "claimed follows within 5 s" | Only a fault excuses a delay, and only as far as it is stated | Stricter than both earlier forms |
| The oracle of finality | Excuses a wait for what a twin stay would owe | **Weaker on needless waits, and accepted.** The later twin has a scripted test, and the earlier one is only argued. With that one and an overtaking report, all of the history's windows are excused. The check of safety is unchanged |
| Real clients' closed audits | By uTP, later announces may add the rest of a request | **Weaker, and accepted.** The old test was wrong, since an announce can fall within the request. The rest must match to the byte, but for whole blocks. The first rise is found by its size, so another of that size could stand in |
| A ghost that goes silent | Was charged unasked, and is now a case | **Weaker, with a real twin:** a client that finishes from a web seed and loses the tracker. Any ghost can thus leave its charge to staff. The test of a later report keeps its assertions |
| The small community of ghosts, a new test | Its floors of 90 and 99.8% became 70 and 98% after it failed | **Weaker, with no twin.** It now gives 84.1 and 98.87% (run). No test asserts the targets, since the full-size run only logs them, and its seed 21 credits 99.79% |
| A deaf Transmission's seeds 64, 97 and 257 | Were exact, and may lose `retriable` | **Weaker.** They lose 44%, 1.9% and 0.09% of their upload (run). The bound is exact for the first two, and 22 times the loss for the third. The kind of twin is real, since a tester saw Debian's Transmission send it. No oracle confirms it for these seeds |
| The collector's band near 1 GiB | Deleted with its code | Accepted. Its successor checks bounds at 199 sizes, and pins no figure |
| A preview reaches the peer's record | Runs on an unpacked swarm, with one more case | As strict |
| The set-up of the tests of TLS | `onHello` runs before the handshake, and `certs` passes an identity | As strict for the announce port. The tests that use `startNode` now follow that port's path, and not the API port's `tls.Config` |
| A waiting goroutine gets the processor | Runs on a fake clock | Accepted. It passed 20 of 20 runs, and failed 20 of 20 with a job that never rests. It no longer shows that a real millisecond is enough |
| CI's race step | After time-outs, its files are in memory, and each cluster test has a process with 4 processors and no parallel subtests | **Easier conditions, with no twin.** No assertion changed, but neither did the system. A race that needs a slow sync is less likely to show. The tests still run on the disk without the detector |
| An outage of the witnesses does not end the wait for them | Its swarm gained 0.5% of waste | Accepted, since the slack now needs waste. The assertions are unchanged |

The rule behind those three seeds costs more than they show. Seeds 0 to 11,999 give 1,520 faultless histories of deaf Transmissions that are not marked ambiguous.
With the rule 73 are low, by 0.31% of all upload, and without it 15, by 0.03%. None is too high, and none of the low ones keeps the interval.

### The twenty test files that lost the most lines since 2b0a0042

Their tests were followed by name. A starred row's new bodies were not read again, so its verdict rests on the tables above.

| file | what it checked |
| --- | --- |
| torrent/imitations | Deleted. It excused totals that were too high, and `checkHistory` now excuses none. Its pairs of histories went with it |
| torrent/known_counting\*, known_tiers\*, known_recordings\* | Moved. All 49 are ordinary tests in `doubtful_*_test.go`. Many assert a twin's lower total, and are no fixes |
| torrent/quota | Four stay, and seven moved to level 3. Level 4's restarts must now be exact, so the losses of 2 and 40% above are gone. A forgotten client loses one rise, which is a limit of memory and no twin |
| torrent/echoes | Still checked, and **weaker in three histories**, which were exact and are now twins. One counts 110 of 190. One test runs at level 3 only |
| torrent/tiers | **Weaker, with no twin for most.** Clients with backup or changing URLs had a bound for each history, and now may lose 4% together. Of 19 seeds that left the file, 13 are still exact, two have twins, and four are a known bug that loses up to 31% (run) |
| torrent/histories | Stricter on high totals. **Weaker on low ones:** a client that is not stock or does not echo may lose `crossedBytes`, which is argued and not shown for each history. A libtorrent that keeps its first id has no floor. **Lost:** the default run of generated and rare histories at level 2, which still has its pinned log and scenarios |
| torrent/known_witness\*, known_audits | Moved to ordinary tests. A cheat that keeps announcing still ends its first trial |
| score/v2/known_bugs\*, known_storm\* | Moved. Seven of the eleven are twins, and so limits. The faker's slack was read, and must now be zero |
| replica/known_overload\* | Moved. All four are ordinary tests |
| throttle/known_bugs\* | Moved to `admit`. One is fixed, and three are still known bugs |
| api/known_bugs\* | Moved. All four have ordinary tests, of which the reader that is far behind is a limit |
| backup/known_bugs\*, faultsim/known_totals\* | Moved. The lost token is a twin |
| pipeline/earlier | Still checked, and stricter. History that is away must now be waited for |
| api/upgrade | **Lost** with its code. It served only beside nodes from before the last release |
| endtoend/bridge_database | Moved. The page that counts once is now tested at a handover, with the same totals |
| clients/site | **Lost:** the set-up, and two tests, for real clients' convictions at level 2 |

## Since ad1883ec

A tester, a model that wrote none of them, read every change to an existing test up to 37fd7353. It ran the tests of the first three rows.

| test | change | verdict |
| --- | --- | --- |
| A replaced tier in the opening | A known bug became a twin test | **A true twin, and no fix.** Two plain runs send the same requests at the same times. It still counts 22 of 12 |
| A deaf Transmission 3 with two tiers under one name | A known bug became an ordinary test | **Weaker: only the first four of five requests have a twin.** It now requires 210 of 130, where the bug allowed 240 and wanted 130. That is forced only if a `stopped` is paid at once and for good. Transmission 4's whole history has a true twin, and counts 240 |
| Another tracker in a tier | Its seed is an ordinary case, and the known bug has 5,000 histories | As strict. Ten are too high, which is its bound |
| The small community of ghosts | Its floors are 90 and 99.8% again | Stricter, but on one seed. Its comment says that some others miss them |
| An inflater beside a held surplus | A known bug became eight ordinary cases | The floor of 39 stays, and the others' pay has one too. The shared set-up runs longer, by the late proof's delay, so it is looser on when they are paid |
| A row's size | 48 bytes became 56 | Still exact, at the higher cost |
| Packing | More queries and downloads, and windows that stay due | Stricter |
| Every writing route is raced | Exempts the policy's dry run | Accepted, since that route only reads |
| A write whose node dies; a split's fields; a preview; a second `up` | One read of the state; embedded fields; another way to stay unpacked; waits until the node has stopped | As strict |
| `BenchmarkLargestSite` | Its peers echo, and get replies | No assertion, but its figures cannot be compared with earlier ones |
| The rest | Added cases, names and paths | As strict |
| Long tests | Skipped by a plain `go test ./...` | `.ci/run` exports `LANTERNHOLD_LONG_TESTS`, and runs `./...` and the race steps with it. None is lost |
