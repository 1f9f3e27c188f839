# Tests that changed between fcb8111c and level 5

A model that wrote none of these changes read the diff of each existing test, bound, seed list, workload and CI step. Where a workload had changed to keep a total, it also ran some of the old ones. Changes that only follow a new signature are left out.

A twin is agreed only if a test plays two realistic histories with identical input, both within the stated assumptions, and the tracker gives the safe answer.

## Weaker

The most weakened come first.

| test | change | judgment |
| --- | --- | --- |
| Three tests of the ledger's switch to level 2 | A new test was written over their file. | An accident. They are back, and pass. |
| `history-bounds.txt`, and seven exact histories of Transmission's tiers | 30 new bounds and a raised one have no twin. 11 new ones have, and 112 moved to `history-twins.txt`. | The cost of R9 and R10. After the review a known bug counts those lines, and CI searches the twins. |
| The simulator's `heal`, `TestAPowerCutBesideOneDeadMachineOfFiveNeedsNoOperator`, `TestAFloorSinksWhenItsOnlyHolderDies` | The operator vouches if a voter of five is destroyed and two wait. The two tests get an empty machine in place of a dead one. | The cost of R2, and no wider than the new rule. No check of safety changed, and one reboot must still need no operator. |
| The black box's checks of totals within 5 s, and of restored totals | After a failure, a deaf restarter's doubtful announce is due only at a later one. A long-lived trader's second run is left out of both checks. | **Objected to.** Final totals must still be exact, but the promise allows only for the next announce as proof. That run is not owed even once a third has proven it, and no known bug shows the wait. |
| `TestGhostLeechersAreChargedAndTheirSeedersPaid` | After a failure, its floor of 99.8% became a known bug with a bound of 99.6%. | Weaker, and listed as open. Three other seeds had missed it before. |
| The simulator's pipeline | Only `TestSequencedSeeds` judges findings as the server does at level 5, since two tests failed with that. | Objected to, and undone. Every run now has the sequencer. |
| Two known bugs of runs lost without redirects | They became ordinary tests, with requests marked as a log's. | Right for backtests. With the old input, a live uTorrent that follows no redirect, both still count 150 of 250. The first is now a known bug again. |
| The black box's two controls with complete reports | They skip a trial whose join was retried. | The cost of N151. The checks of missing reports are whole. Objected to, since no trial names its stay. **That is not mended.** |
| `TestJoinsThatAreRetriedInAnOutageLeaveNoDebt`, `TestRetriedJoinsAndReusedPeerIDsAreToldApart`, the scenario `witness_reports` | Stays are named, more retries may mark a verdict, and the repeated join comes earlier. | The cost of N151, by which R51 has grown. A known bug now shows that. |
| Seven rows of `TestWhatCanariesShowStaff`, and the ghosts of real clients | `denied` became `interrupted`, and staff charge. | The amounts are as strict, and the charge is R52's fix. Nothing showed that an echoed id leads to `denied`, and a new test does. |
| Two tests of an imported client that has moved | 8,000 bytes became 20, and 1,000 became 100. | The old ones were not wrong. A known bug requires the 8,000, and a measured client that echoes gets them again. |
| `TestWhatOnlyTheWholeLogShows` | One total went from 1,000 to 900. | Its twin was only a comment. It is now a known bug that requires 1,000. |
| Recordings of Transmission without ids whose URL or passkey changes; the scenario `windows` | They may be low if the oracle has a twin. The scenario's restart got a new `key`. | The cost of dropping the axiom Grace. The axiom Resume now assumes more in its place, and a known bug shows what breaks that. |
| `TestAStoppedThatHasLostItsIDIsNoCopyOfOneThatHadIt` | Its history got a second URL. | The old one counts 100 of 200. After the review it is played as a twin. |
| `TestKnownBugCheatsArePaid`, `TestCheatsThatCannotBeDialledAreNotPaid` | After failures, one bound moved to a mean of ten seeds, and seed 16 became a known bug. | Weaker, though [more seeds](ordered-findings.md) show no real change. Seed 16 has since passed, and is back. |
| The known bugs of a ring's newcomer, of outage cheats and of seed 1691 | Two have other seeds that show the bug, and the third a lower bound. | Accepted. The limits of the first two stand, and the third's new bound is what the review had measured. |
| The black box's `AwaitCases` | It waits longer for a conviction. | Accepted. No time is promised, [the wait was traced](bugs/R69-black-box-and-api-tests.md), and it now needs both cases. |
| `TestOnlyTheAssignedHostsFirstReportCounts`, `TestPackedFindingsLoseNothing`, the bridge's removals | One silence closes no port, two flags are cleared, and a deletion is awaited. | Accepted. Each follows a new rule that has its own test. |

## As strict, or stricter

| tests | why |
| --- | --- |
| Those that became known bugs: history with no sound copy, a queue of seconds, a late download, a storm without witnesses, a lying host, six twins of credit and conviction, and two of a deaf Transmission's high totals | Each requires the right value, and keeps its old limit as the bound. The copy of the outage cheats that was pinned to level 3 is rightly gone. |
| Known bugs that became ordinary: the HTTPS port, the census, a peer that went back, a late request around a start, one copy, a new peer id, a repricing, a locked bucket, the sender of an import | They require the right value. |
| `TestOverloadIsRefusedBeforeAnyCryptography`, and the queue's expiry | They required R74's resets. Their successors keep the limit on handshakes. |
| `TestStarvedNodesHoldNoElection` | It was wrong, since its draws could make a node truly sick. It excuses handovers after such a finding, and a new test with even pauses allows none. |
| The simulator's check of votes | A torn write's vote binds once it is found or sent. Two new planted bugs show that it still catches a double vote. |
| Four planted bugs with another test or line | Each must still be caught. |
| `TestAReusedPeerIDWithAWrongClockSendsWhatARetryDoes` | It required the unsafe answer. |
| `TestALateCopyListsNoPeerThatHasStopped` | A copy follows no redirect, and the case that does is added. |
| Upgrades in CI, the black box and the simulator | The last release is now fcb8111c. The reopened cases of level 3 moved to the test of a stopped upgrade. CI runs more seeds. |
| `TestTheNewestLevelPaysHonestMembersNoLessAndCheatsNoMore`, `TestTheNumberOfShardsChangesNoVerdict` | The first gives both levels one order, with the same limits. The second no longer fixes the order. |
| The black box's traders | The eased workload is undone, except in upgrades. |
| The comparison of both counters | It had stayed at level 4, where the manual's own command counted five histories of Transmission 3 too high. At level 5 none of those 20,000 is. The limit of 2% applies from 2,000 histories again, and CI runs that many. Histories of up to 60 announces miss it, which is a known bug. |
| Proxies, rotations, and tokens without a majority | They require the new refusals. |
| `awaitCount`, `awaitPins`, the spared leader, the rebuilt node's reader, reads without a socket, the wait for animations | The limits and assertions stand. |
| A resume after a backup, a straggler through an election, a second import, a `stopped` that overtakes its run | They require a total that is nearer the truth, or an acknowledgement. |

## Twins

| twin | agreed |
| --- | --- |
| A retried join, or a silent stay under the same peer id | Yes. One input serves both, and the wait is safe. |
| A copied start that follows its redirect, or a torrent that is added again | Yes. |
| Two rebooted nodes, of which either clock is wrong | Yes. The earlier time only makes windows wait. |
| Rebooted nodes beside a silent voter, with current disks or old ones | Yes. The disks are equal byte for byte, and the wait is safe. |
| A second tier's late `stopped`, or one URL that lost its id | Yes, now that the test plays both. |
| Failovers, or tiers that another tracker answers | For five seeders, as identical input, though the courses that the search finds are unlikely ones. Not for seeds 1969 and 1691, which download while the search ignores `left`. Those are now a known bug. The 123 lines of `history-twins.txt` were not read one by one. |
| A deaf Transmission's high totals | No, since the answer is the unsafe one. They are now known bugs. |
| An imported client at a new address, or a second machine | No. Copies of one session break the axiom Sharing. It stays a known bug. |
| A resume at two ports, or a late start | No. The second history is not played. |

## A second reader, on the black box's last changes

Two objections stand. A crashed trader's second run is due only at its third start, even where a fall shows the restart. A deaf restarter's announces are due at its `stopped`, although the promise excepts only the next announce. The wait for aria2's start, the measured client in the test of Ocelot's rows, and the excuse for a single crash with no fall were found weaker but justified. That excuse should still require its twin's total.

[A model of the black box](a-model-of-the-black-box.md#the-eased-checks) says what has become of each objection.

## A third reader, on the changes since d656ff7a

This reader wrote none of them, and read each diff. [The twins](reviewed-twins.md) have their own entry.

### What became of the weaker tests above

| row | now |
| --- | --- |
| The simulator's pipeline | Undone. Every run has the sequencer. |
| The black box's checks of totals within 5 s and of restored totals, and the second reader's objections | Mostly undone. The twin's total is due at once, and the rest one announce after a fall, if a key has been heard at two URLs. A deaf restarter waits for its `stopped` only in a run with a late reply, or if its peer is from an earlier level. |
| The black box's two controls with complete reports | Undone for the half of level 5's trials that name their stays. |
| All other rows | They are as the table says. In particular `history-bounds.txt`, `heal`, the ghosts' 99.6% and the cheats' mean of ten seeds are still weaker. |

### Weaker

| file and test | change | judgment |
| --- | --- | --- |
| `blackbox/workload/doubt.go` | Until one of its keys has been heard at two URLs, a crashed trader owes only its twin's total, even after a fall or a third start. | **Weaker, and the old check was right.** N345 is the open bug, and has had a test since the review. The excuse also covers keys that were all heard at one node. |
| `oracle/axioms.go`, `showsAPause` | An unmeasured client is taken to reset once a `started` from zero has followed its `stopped` and been read. | Accepted, since the manual's axiom Resume already said so. It is stricter on low totals, and **weaker on high ones**. `TestARunThatEndsWhileItIsHeldBackCounts` now requires 170, and has dropped its twin that keeps its totals and moves 100. That twin breaks the axiom, and no known bug plays that history. |
| `blackbox/workload/restarters.go`, `step` | After a failed seed, a deaf restarter never draws a counter that it has sent before. | Accepted. That request equals a replay, and the workload's comment had always ruled it out. |
| `proof/record_test.go`, `TestARecordStaysSmall` | A busy deaf client's record may have 2,212 bytes, up from 1,700. | The cost of N341, which is one byte for each of 512 fingerprints. |
| `endtoend/bridge_removals_test.go` and `bridge_order_test.go`, three tests | The operator approves a deletion that used to follow by itself. | The cost of sparing a stalled reload. A new test requires that the torrent is withheld meanwhile. |
| `.ci/run` | The real-time steps run a few at a time, and the real clients and the spill no longer run beside Debian's servers. | No step, flag or limit is lost, but they meet less load, after [a failed run](load-in-ci.md). Accepted, since both of its failures were traced and mended apart from this. |

### Eased, and mended after the review

| file and test | change | now |
| --- | --- | --- |
| `faultsim/seeds_test.go` | Five combined seeds went with `TestSequencedSeeds`. | They pass, and `TestCombinedSeeds` runs twice as many. |
| `blackbox/workload/trader.go` and `restarters.go` | Every peer was replaced soon after an upgrade, so few inherited ones restarted. | Half of the traders and three quarters of the restarters keep theirs. The rest are held to level 5's stricter rules. |
| `torrent/resent_test.go`, "a second machine at the endpoint" | A known bug that counted 530 of 340 became an ordinary test that requires 310. | A known bug requires the 340 again. |
| `score/v2/twins_test.go`, the small faker and the seeder that crashed | As they became known bugs, they lost their check of standing. | It is back. |

### As strict, or stricter

| file and test | why |
| --- | --- |
| `clients/trials_test.go`, `TestEachClientPassesClosedAuditsConnectableOrNot` (N350) | It was wrong. The failed trial had 1,382 bytes and then 679, which are the request and its framing, and a client may announce at any time. The sum must be exact, now also where Transmission calls. |
| `torrent/listing_test.go`, `TestASeederThatStartsAfterARestoreMakesNoSnatch` | It was wrong, since it required a spent token without a snatch. It requires the opposite as exactly. |
| `ledger/claim_concerns_test.go`, `TestAMemberThatStorageAuditsNeverReachCountsAsAskedInVain` | It was wrong, since it required N53. Its draws are now tried and unanswered, and untried ones have their own test. |
| `api/webhook_refusals_test.go`, `TestARehearsedRestorePostsNothing`; `endtoend/manual_test.go`, `TestTheManualInstallsReplacesAndRestoresAsPrinted` | They require the new refusals, and the events that were held back must still come. |
| `torrent/overdue_test.go`, `TestAnOvertakenOverdueAnnounceIsRefused` | It stands for level 4, and level 5 must count exactly. |
| `torrent/comparison_test.go` | Its targets apply from 2,000 histories, so CI checks them. |
| `torrent/known_histories_test.go`, two known bugs of high totals | They have new histories, since the old ones are no longer too high. The reader ran both new ones on d656ff7a, with the same totals. |
| Known bugs that became ordinary: a stalled planner, a stalled reload, draws that no machine can dial, storms without witnesses, a faker's own refused peer, an import's delayed sender, lost replies around a pause, an old request that follows its redirect, a copied start at another URL, and six generated histories | They require the right value. The first two now go through the planner and the bridge, where the fixes are. |
| `torrent/orders_test.go`, `TestASecondRunThatPassesTheFirstCountsAtOnce` | It requires the true 250 in place of 150. |
| `torrent/retried_test.go`, a later run that makes up for late announces | Its history has one more run. The earlier one still passes. |
| `query/query_test.go`, `FuzzAnnounce` | It was wrong, since the manual reads a second `?` as `&`. Its comparisons stand. |
| `score/v2/twins_test.go` and `twins_storm_test.go`, `ledger/twins_test.go`, `faultsim/reboots_test.go`, `torrent/restore_twins_test.go` | Three refused twins became known bugs, and four agreed ones gained a case or a tighter bound. |
| `faultsim/run.go`, `splits_test.go` and `zones_test.go` | They gain a deadline and a longer delay, and report every failed seed. |
| The black box's `AwaitVerdict`, its convicts' spread trials, and `verdictsAddUp` | The waits give checks their cases, and no limit moved. The sum now allows a member several torrents, and is the same for one. |
| `torrent/price_test.go`, `overloads_test.go`, `bench/honest_test.go`, `endtoend/salvage_gaps_test.go`, and helpers in the tests of the API, backups, cluster, console, front end, scorer and witness | They gain cases or follow a signature. Their assertions stand. |

The tester of the fixes of credit read two further changes, and found both as strict as before. `TestPeerListsAreFairAndIntervalsJittered` has only a new fixture. The test of a member that storage audits never reach now has draws that were tried, and `family_test.go` has those that were not.

## A fourth reader, on the strict forms and the changes since b871b8e7

This reader wrote none of the tests above. It wrote the strict forms below, and [judged the older twins](reviewed-twins.md#the-tests-that-asserted-a-wrong-value-at-fcb8111c).

### The strict form of each weaker test

A run of the black box has no seed, so a check that fails for one client in hundreds cannot return to it. Its seeded model has the strict form: each announce counts once the next is answered, and nothing is excused as unproven.

| weaker test | its strict form | what that sees |
| --- | --- | --- |
| The black box's totals within 5 s, its restored totals and `doubt.go` | `TheOtherKindsOfClientNeedNoExcuseAtTheNewestLevel` | Eleven of the 15 kinds of client pass, as each did on 60 seeds. Two of those are deaf traders, whose later runs the black box does not require. |
| | `KnownBugTheBlackBoxsDeafClientsCountLaterThanTheirNextAnnounce` | Of 60 seeds, 17 deaf restarters and 2 long-lived traders count late. None ends low. The rarer loss of N345 has its own test. |
| | `KnownBugTheBlackBoxsDeafTraderWithOneKeyLosesRuns` | All 60 end low. |
| Traders that echo across an upgrade | `KnownBugTheBlackBoxsTradersLoseRunsAtLevel4WithoutTrackerIDs` | From level 4, 59 of 60 end low. |
| `heal`, and the two tests with an empty machine for a dead one | `KnownBugAPowerCutBesideOneDeadMachineOfFiveNeedsAnOperator` | The release's two scripts, with no vouch. Every announce is refused. |
| The cheats' mean of ten seeds | `KnownBugCheatsArePaid` also holds each seed to the old 95%. | The worst pays 100%. |
| The ghosts' 99.6% | `KnownBugGhostsSeedersMissTheirTarget` already requires the 99.8%. | |
| The controls with a retried join, and `showsAPause` | `KnownBugARetriedJoinWithoutANameMarksVerdicts` and a case of `KnownBugACopiedStartMakesAClientThatKeepsItsTotalsSeemToReset` already had them. | |

The larger record, the approved deletions and CI's lighter load are recorded costs, and have no strict form.

### The last changes

| change | judgment |
| --- | --- |
| `.ci/run` keeps each status in a file (N326) | No step or limit is lost, but it was **weaker**: a step that was terminated passed. That is [N590](bugs/N590-a-terminated-ci-step-passes.md), and is mended. |
| The tests of N480, N481 and N490 to N492 | They only add cases. With the two commits' fixes taken out, each of their five tests fails. The case "a stopped with waste fits the run before" passes either way. |
| `TestARepricingLeavesAPromotionThatIsSetAfterIt` got a blunder and a longer period | As strict. It requires the same figures, and fails without the fix. |
| `TestARestoreKeepsAnUnseenCaseAndNeverOpensIt` shares a helper | As strict. |
| `TestAClockThatDriftsBetweenRestartsHasNoSayInTheTime` restarts one node alone | Another history, with the same check. |
| `TestPeerListsAreFairAndIntervalsJittered`, `TestAStormFollowsACorrectedSize`, and the known bug of a storm without a size | A fixture follows the new rule, and the known bug became a third case that requires the right value. |

## A fifth reader, on the refused twins and the mended CI script

This reader wrote neither change.

| change | judgment |
| --- | --- |
| ddce5d2c turned refused twins into known bugs: ten histories of the counter, and one more case of a lagging total | They were **weaker** in two ways. The shard no longer restarted before the last request, and the oracle no longer had to find a twin, or a course of Transmission's announcer. All have these back, and pass. Every use of `expectLoss` must now count the same across a restart. |
| The same commit's bounds in place of exact totals | As strict. Each worst value is the total that was required before, which for the second tier's `stopped` is 210. A total between that and the right one now passes, and the right one fails. |
| Its tests of the token and the half-closed write | As strict. The removed token is still charged in full, and the write's test is new. |
| ef57906b has a step write its status after its command (N590) | Right. Ten steps were run through `start` and `finish`. Those that fail, fail midway or in a pipe, are not found, or are ended by SIGTERM or SIGKILL are reported as failed, and the later ones are still reported. No step of the script calls `exit` or `exec`, which would count as a failure. |

## A sixth reader, on the changes since 9f6aaff8

This reader wrote none of them, and read the diff of each file. It also ran five removed tests in their old form on the new code. The changes of ddce5d2c, 3c762dcf and c1d1fa00 are as the two readers above say.

### Weaker

| file and test | change | judgment |
| --- | --- | --- |
| `torrent/recorded_test.go`, `TestRecordedClientsAreCountedExactly` | One replay of a real rTorrent, without ids and with its time stretched, may now be too low. | **Weaker, and the old check was right.** The fix of R12 and R13 loses a run there, so 278,528 of 311,296 bytes count. `TestKnownBugAResumeWithoutAStoppedCanPassForAResentStart` bounds that. The check cannot come back without a fix. |
| `torrent/known_harvest_test.go` | The known bug of asking once for each torrent was removed as fixed. Its successor allows a shard's share of 100,000 seeders. | **Weaker, and restored.** The old test still sees all 2,000 seeders, where it requires at most 410. It is back as `TestKnownBugAskingOnceForEachTorrentHarvestsASmallSite`. |
| `faultsim/overload_test.go`, `TestTheSenderOfAnImportGivesUpItsShardsWhenItStalls` | The known bug became an ordinary test, in which the simulated kernel now reports the pauses. | The workload is easier, since without that report the node still leads 3 shards, or 4 as a follower. Accepted, since Linux does report them, and a real node was seen to hand over. On other systems the bug stays. |
| `torrent/known_memory_test.go` | The known bug became `TestClaimsStopGrowingPastTheBudgetWhileWindowsWait`, whose announces have no event and may be refused. | The old test repeats a `started`, and still adds 33 bytes each time. Accepted, since `TestKnownBugStopsStillAddClaimsPastTheBudget` has announces with events, under the old bounds. |
| `faultsim/clock_rates_test.go`, `TestAMachineThatAMajorityHasFoundSlowDoesNotHoldTheTimeBack` | As it gained a restart, the slow time before its first check fell from a minute to 30 s. | **Weaker, and restored.** It passes with the minute. |
| `backup/enlarge_test.go` | It clears `FromBackup` before it compares a restore with its source. | Accepted. The field is new, and a restore is meant to set it. |

### As strict, or stricter

| file and test | why |
| --- | --- |
| `api/ghosts_prices_test.go`, `api/known_repricing_test.go`, `torrent/known_imports_test.go`, `torrent/price_test.go`, and the known bugs of an ignored redirect and of waste in `torrent/known_histories_test.go` | Known bugs became ordinary tests that require the right value. The old test of a refund without transfers gets that value too. |
| `outbox/known_bugs_test.go` | It called the spill of level 4, which must stay as it is. `TestTotalsPassAnOutagesVerdicts` requires the right order at level 5. |
| `torrent/known_histories_test.go`, an old start and two deaf machines; `torrent/resent_test.go` | Their last announces moved, so that the bugs still show under the same bounds. Both old histories are ordinary cases that require the exact total. |
| `torrent/fresh_keys_test.go` | Two of three seeds must now be exact, and the bound fell from 20.9 to 4.0 MB. |
| `torrent/known_overloads_test.go` | Its known bug moved to `lone_refusals_test.go`, and plays both histories. |
| `torrent/testdata/scenarios/usage` | One usage became two, one for each window, with the same sums. |
| `evaluate/undialled_test.go` | The known bug's two seeds must now meet the ordinary limit of 5%. Two new ones show the bug under the same bounds. |
| `endtoend/bridge_restore_terms_test.go` | It required that a lost freeleech is charged, and now requires that it is free. The paid bytes moved to the same torrent, which also shows that the freeleech has ended. |
| `endtoend/bridge_deletions_test.go` | It was wrong, since it required N551. A further call brings the second row back first, and the old order has a new test. |
| `api/port_settings_test.go`, `directory/port_settings_test.go`, `pipeline/spill_test.go`, `ledger/divide_test.go`, `torrent/split_fields_test.go` | They follow a new field or a new number of the first row. Their assertions stand. |
| `torrent/price_test.go`, a client that is silent between two restores | It was wrong, since it required a charge for free bytes. It is a known bug with that charge as its bound. |
| `witness/draft_test.go`, `outbox/shelf_test.go` | The first also requires the results of hash checks, and the second's findings gain a window. Their assertions stand. |
| `torrent/equal_runs_test.go` | N514's known bug became an ordinary test. It had required the next announce's price for a true copy, and now requires the lower of the two for both histories. |
| `api/reprice_waited_test.go`, `api/reprice_refunds_test.go`, `torrent/dates_test.go` | Two known bugs became ordinary tests that require the right value. A refund is required after a shorter time too, and a date to the minute. |
| All other files | They gain cases or share a function, or only a comment changed. |

## A seventh reader, on the changes since c5951873

This reader wrote none of them, and read the diff of each existing test file and of `.ci/run`. No test data changed. Paths other than the black box's are under `internal/`.

### Weaker

| file and test | change | judgment |
| --- | --- | --- |
| `core/torrent/resent_test.go`, `TestARestartThatMovesTheTimerCountsWithoutAStopped`; `core/torrent/doubted_requests_test.go`, `TestNewPeerIDsLoseNoRiseAfterAPauseOrACrash` | A restarted client waits the 1,980 s that it is told, and no longer the plain 1,800. | **Weaker.** The old histories were exact, and now count 900 of 1,300 and 1,200 of 2,200. That is a cost of [N760](bugs/N760-timers-are-jittered.md), whose fix saves the clients that obey. The old checks cannot come back without a fix, so they are `TestKnownBugARestartedClientThatKeepsThePlainIntervalLosesARun`. |
| `backup/known_bugs_test.go` | The known bug of a backup that is taken back asked only the check behind `--lost-at`. | **Weaker, and restored.** A restore without that flag is the worse case, and was no longer played. It now has both. |
| `cluster/fragments_test.go`, `TestALargeCommandDoesNotStopOtherShards` | After a failure, its disks are in memory with syncs of 5 ms, and it waits for 3 s without an election. | **The workload is easier,** since it no longer writes 15 MiB to a real disk beside the other shards. Its limits and links stand. Accepted, since the failure's cause was fixed in the product, and a node whose disk stalls is meant to hand over. |
| `cluster/cluster_test.go`, `TestLaggingNodeCatchesUpBySnapshot` | The two nodes that stay up have disks in memory. | Easier for the snapshot's sender. Accepted, since the receiver's disk and every check stand, and no speed is promised. |
| `cluster/damage_test.go`, `TestANodeThatLostItsArchiveVotesAndFetchesItUnderLoad` | The two sound nodes have disks in memory. | Easier in the same way, and accepted for the same reasons. |
| `blackbox/zones_test.go`, `TestZonesThatAreFarLeadNothing`, with a helper in `blackbox/cluster_test.go` | A node may be found slow for a while, unless the symptom is delay. The wait can then last five minutes. | **Weaker.** If distance were taken for stalls only now and then, it would now pass. It is stricter on delay, which it now looks for throughout. Not restored, since the old check also failed for a node that had really stalled. |
| `endtoend/bridge_known_test.go`, the known bug of a bridge's slow clock | It was removed as fixed. | It was wrong, since it moved the stamp by hand. **Its successor is narrower.** That checks the stamp, and no test follows a wrong clock through a restore to the charge. |
| `frontend/port/unread_linux_test.go`, `TestAnIdleTLSClientThatHangsUpIsNotLate` | It has one processor, and the port gets two turns before the request. | Slightly weaker, since the port no longer races its client, and a stall in those turns widens the bound. Accepted, since the old test required what a stalled port cannot know. |

### As strict, or stricter

| file | why |
| --- | --- |
| `.ci/run` | It gains a step. The short tests of the simulators no longer load the cores beside those with real timers. |
| `api/reprice_waited_test.go` | Two known bugs became ordinary tests that require the right value, one in both orders. The two new known bugs are other histories. |
| `api/reprice_refunds_test.go` | The old case stands beside a shorter one. |
| `core/torrent/equal_runs_test.go` | The true copy's exact charge went from 1,200 to 1,050, which is too low for it and right for its twin. That is the answer that the review of N514's twin asked for. Both histories are exact, in both directions and across a restart. |
| `core/torrent/dates_test.go` | It requires the minute in place of the window. |
| `core/torrent/rearranged_test.go`, `core/torrent/doubtful_runs_test.go`, `cluster/archive/archive_test.go`, `endtoend/follow_test.go` | Each keeps its checks and gains one. |
| `endtoend/bridge_restore_terms_test.go` | Two tests planted marks that are gone, and that no release had. One command now repeats a multiplier, so a bridge cannot die halfway. The successor holds the real request while staff write, in three cases. |
| `endtoend/bridge_restore_again_test.go` | It watches the bridge's requests in place of a mark. |
| `endtoend/salvage_gaps_test.go` | Only a wait changed. It still needs as many snapshots that have replaced all before them. |
| `load/bench/bench_test.go` | That a storm gets half of the announces left this test. `schedule_test.go` requires 87 to 93% of one worker's, in virtual time. |
| `witness/audit_test.go` | The same bytes take four times as long, so a client has longer to deliver. `drain_test.go` requires the times of the old, short session exactly. |
| `frontend/terminator/terminator_test.go` | The limit stands. The pause now begins once the request waits, and is one tick of the kernel longer. |
| `core/ledger/bills_test.go`, `core/ledger/divide_test.go` | They follow a renamed field and a new one. |
| `backup/objects/s3test/s3test.go`, `load/clients/passage_test.go`, `load/swarm/control_test.go`, and in `endtoend` the tests `bridge_jobs`, `bridge_rig`, `front_end`, `haproxy`, `nginx`, `plain_port`, `released` and `withdrawals` | They only take their ports from `freeport`. |
| `api/printed_status_test.go`, `api/torrentfile/torrentfile_test.go`, `api/webhooks_test.go`, `backup/signing_test.go`, `core/torrent/canaries_test.go`, `console/chromium_records_test.go`, `core/canary/book_test.go`, `core/outbox/shelf_test.go`, `core/torrent/known_harvest_test.go`, `core/torrent/list_budget_test.go`, `core/torrent/price_test.go`, `endtoend/bridge_tokens_test.go`, `faultsim/own_work_test.go` | They only gain tests or cases. |

### The files that have shrunk most since fcb8111c

The earlier readers named most of these changes by test. This reader followed each removed check to where it is now.

| file | judgment |
| --- | --- |
| `frontend/port/tls_linux_test.go` | As strict. The test of overload required R74's resets, and its successor requires an answer for all 100 clients, under the same limit on handshakes. The queue's order is checked as before, and its expiry at the new, longer time. |
| `frontend/port/known_bugs_linux_test.go` | Stricter. Its one known bug is the first case of `TestAnOverloadedHTTPSPortAnswersEveryClientThatWaits`. |
| `core/torrent/higher_twins_test.go` | As strict. Four tests that required a total that is too high became known bugs with that total as the bound, and the case with tracker ids must be exact. |
| `core/torrent/doubtful_tiers_test.go` | **Weaker in one seed.** 610002109 had to be exact, and now needs only a twin in `courses_test.go`, like the seven histories that the first reader names. The other removed cases required wrong totals, and are known bugs. |
| `core/torrent/doubtful_runs_test.go` | The three removed twins are known bugs with their old totals as bounds. One test requires the true 170 for 100, and has dropped its twin, as the third reader says. |
| `core/torrent/import_test.go` | **Weaker in one test,** which requires 100 bytes where 1,000 counted, as the first reader says. The second import's check of a peer that has announced had been dropped with its known bug. It is back, and requires the right total. |
| `core/count/proof/daemon_test.go` | Stricter. A known bug that allowed 10 histories too high allows none, on 30,000 seeds in place of 5,000. |
| `faultsim/scenario_test.go` | `TestStarvedNodesHoldNoElection` has moved. It excuses handovers once a node is found sick, which is weaker, and is accepted above. |
| `api/ghosts_test.go`, `console/ghosts_test.go`, `endtoend/bridge_ghosts_test.go` | As strict. Staff now order the charges that were automatic, and the amounts stand. |
| `offline/evaluate/ghosts_test.go` | **Still weaker.** The floor of 99.8% is a known bug with a bound of 99.6%. |
| `offline/evaluate/timing_cheats_test.go` | The removed test held level 3 to 5% on one seed, and nothing has its place. The known bug now takes the worse of two seeds, under the same bounds. |
| `blackbox/workload/workload.go` | No check is in it. The wait for cases is longer, as accepted above, and takes in the removed wait for reopened ones. |
