# Reviewed twins

A twin shows that no fix is possible only if a test plays two realistic histories that give the tracker identical input, both keep to the stated assumptions, and a reviewer who did not write it agrees. It never excuses the unsafe answer.

The reviewer took an answer as unsafe if it pays invented bytes, passes a member without the data, convicts an honest one, overstates a confidence or gives away addresses. Waiting, holding bytes and referring to staff are safe. [Earlier twins](changed-tests-of-level-5.md#twins) were judged by the same rule.

The scorer's twins compare each member's totals, and then play those once. They leave out timing and a storm's neighbours, so they do not show that no statistic of real traffic could do better.

## Agreed

| bug | test | what it covers |
| --- | --- | --- |
| R7 | `TestASurvivingDiskIsTheSameWhateverWasAcknowledgedWithoutIt` | What a salvage can read from one disk. A lost majority is beyond the promises, but is the premise of a salvage. |
| R8 | `TestABlockThatACrashLosesLooksLikeOneThatWasNotSent` | Only a block that the witness has not read. Bytes that it has read and not drafted have a remedy, which is a sync for each block. |
| R37, part of R48 | `TestTheseHonestMembersSendWhatATriplerDoes` | Trials by TCP, and trials that the member calls. The answer is a referral. |
| R38 | `TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` | The held bytes and the suspicion, without audits. |
| R39 | `TestALateDownloadSendsWhatAStalledOneBesideAnInflaterDoes`, `TestUploadWhoseDownloadWasLostStaysHeld` | Late and lost downloads. The first compares whole announces. |
| R39, R53 | `TestAGhostThatBlocksWitnessesSendsWhatAStalledLeecherDoes` | A ghost that blocks witnesses and lies about `left`. It does not cover one that falls silent, asks for few peers, waits a day or joins a storm. |
| R40 | `TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker`, `TestKnownBugAStormHoldsTheSurplusOfMembersThatNoWitnessReaches`, `TestFakeSeedersHoldHonestUploadInASmallStormWithFewAudits` | Bytes that are held while no witness has had a piece. |
| R41 | `TestALargeStormWithoutWitnessesShortsItsSeeders` | What is held beside hidden downloads. The seeders, or the fakers, still get the slack, which is 8 copies of 40. |
| R42 | `TestKnownBugAFakersEqualClaimHoldsALateSeedersCopy` | The tie, in which both claims are held. |
| R43 | `TestKnownBugARevokedWatchInACrowdPaysNobody` | The bytes that are held after a revocation. |
| R51 | `TestARetriedJoinWithoutANameSendsWhatASilentStayDoes` | Reports that begin at the retry. |
| R56 | `TestADownloadUnderARuleThatNoBackupHasIsChargedLikeItsTwin` | A site without a bridge. A bridge has seen the rule, and now repeats it. |
| R80 | `TestNodesThatRebootBesideASilentVoterCannotKnowTheirDisksToBeCurrent` | The wait beside a silent voter. At first every other node rebooted. After the review it also plays one reboot of three, and two of five. |
| N166 | `TestAfterARestoreAClientThatStoppedLooksLikeOneThatAwaitsItsInterval`, `TestAfterARestoreAFinishedDownloadLooksLikeOneThatWasFinishedElsewhere` | The listing, the snatch and, since the review, the token, without a bridge. A bridged site's tables know most of what was lost. |

## Refused

These bugs are open. None has been shown to have no fix.

| bug | histories | why |
| --- | --- | --- |
| R35 | A framed member, or a cheat | The honest history breaks the assumptions, and it is convicted. |
| R36 | A thief at the owner's address, or a cheating owner | The honest owner is convicted. |
| R38 | The confidence beside unseen leechers | It is promised for honest claims, and is overstated. |
| R42 | A faker beside a seeder that crashed, or a seeder beside an idle one | The faker is paid all that it claims. |
| R43 | A lying machine's accomplice, or a member that served a witness | The accomplice is paid. |
| R45 | A small faker, or a small seeder | The faker is paid all that it claims. |
| R46 | A ring that leaves no gap, or a plain trade | The ring is paid. The reviewer knows no remedy where its download is charged, which mints nothing. Free downloads do mint, and are not played. |
| R49 | A relay to a stranger's seeder, or a forwarded port | The cheat passes. Only the results are compared, and this relay passes on the stranger's peer id, which the witness reads. |
| R55 | A shard that is down with a backed claim, or with one that takes the allowance | Waiting for the shard, if only with the allowance, is right in both. The test was dropped. |
| R92 | A harvester, or a collector | The addresses are given away. The histories part after one interval, so a budget that downloads refill would tell them apart. The test was dropped. |

## Cited, but not played

| bug | what is missing |
| --- | --- |
| R3, R4 | Each test has one history. R4 has a remedy, which is to wait for the backup's store before each acknowledgement. |
| R44's puppets and cheats around outages | The twins of R39 pay nothing, while the bug is that these cheats are paid. |
| R48's cheats that split claims, serve nothing or know the witnesses | The twins of R38 and R40 play no trials. |
| The cost of N53 | The twin of R45 has no storage draw. |

## The tests that asserted a wrong value at fcb8111c

Of the 123 known bugs of 2b0a0042, a review counted 41 that had become tests of the wrong value, or had got other input. It did not list them. A second reviewer, who wrote none of them, traced all 123 and read each twin that the oracle prints.

A printed twin was taken as realistic if it needs only what the measured clients have been seen to do, with a lost request or reply, an outage, or a delay within the client's time-out. It was refused if it needs a much longer delay, or several coincidences. That is a judgment, and no client was run for it.

### Counting

| test | counts | verdict |
| --- | --- | --- |
| `AResumeWhoseRequestsFailLosesBytes` | a run less | Agreed. Three twins are single runs, whose like has been recorded from real clients. The fourth is a straggler of 12 s. |
| `StockClientsWithoutTheirTrackerIDsLoseRuns` | a run less | Agreed. Each is one run with an outage or a late start, or a tier that was added earlier. |
| `AResumeAtABackupURLSoonAfterAStartLosesBytes` | 80 of 130 | Agreed. A second URL's start takes 20 s. |
| `EditingTransmissionsURLsSoonAfterAStartLosesBytes`, `AnEditedURLWhoseStartFailsLosesBytes` | 80 of 130, 100 of 200 | Agreed. A second tier's start takes up to 40 s, and the first tier then fails. |
| `AnUnknownClientsFirstLateStartLosesTheRunBefore` | 300 of 400 | Agreed. The client keeps its totals, which the axiom Resume allows. |
| `ABackupURLThatMayBeASecondTierLosesBytes` | 180 of 280 | Agreed. A second tier is down through the pause. |
| `RemovingTransmissionsFirstURLLosesBytes` | 170 of 200 | Agreed. The URL is added a little earlier. |
| `AStoppedAfterAChangeOfURLsCanPassForTheOneBefore` | 180 of 280 | Agreed. One outage loses both replies, and the `stopped` is retried. |
| `ABackupURLWithAnOldTrackerIDLosesBytes` | 130 of 230 | Agreed. The `stopped` is a retry. |
| Its second case | 100 of 140 | **Refused.** A tier must be added while the first start is under way, when 60 MiB have already moved. |
| `AShortRunAfterARemovedTierLosesBytesAtABackupURL` | 50 of 70 | **Refused.** It takes a third counter, and 30 MiB in the 4 s of a pause. This and the last are now `KnownBugTransmissionLosesAShortRunAtABackupURL`. |
| `AFailoverAroundTheSwitchOfLevelCountsLikeItsTwin` | 675 of 700 | **Refused.** The comment's twin is not played, and the printed one has a pause that no URL hears in time. The same known bug has it, and the check of the switch stays. |
| `LibtorrentsURLThatMissedAPauseCanLoseBytes`, first case | 172 of 181 | **Refused.** A start that was answered must be sent again, and be late by most of a run. |
| `LibtorrentWithTwoAddressesLosesBytesWithoutReplies` | 235 of 291 | **Refused.** Three starts must all be late, from both addresses. This and the last are now `KnownBugLibtorrentLosesARunWhoseStartsGoUnanswered`. |
| `AProxyThatChangesHostAndDropsIDsLosesBytes` | 300 of 580 | **Refused.** It takes two further tiers that are down since the launch, and breaks the axiom Sharing. It is a known bug again. |
| `ClaimedLagsWhileAnAnnounceIsHeldBack` | 100 of 110 | **Refused.** The printed start is 410 s late. It passed for a wait, but the bytes had not counted two intervals later. It is a case of `KnownBugClaimedLagsAfterADeafClientsResume`. |
| `NothingIsAddedToTheStoppedOfASecondTierUnderOneName` | 210 of 130 | **Refused,** since the total is too high. It is `KnownBugASecondTiersStoppedStaysCountedOnceTheFirstGoesOn`. |
| `ARunThatEndsWhileItIsHeldBackIsLost`, `TransmissionsResumeLooksLikeASecondURLAfterARestore` | | They already required the right value, and known bugs have the rest. |

Later tests use the same oracle, so their twins were read too.

| test | verdict |
| --- | --- |
| `AKeptTotalInADisturbedOpeningLooksLikeAScriptThatResets` | **Refused,** since it required nearly twice the truth. It is `KnownBugAKeptTotalInADisturbedOpeningCountsTooMuch`. |
| `LeftShowsATierThatHasMissedAPause`, "that URL is a backup" | **Refused.** The oracle knows no `left`, and the recheck that would explain it is only a comment. It counts 130 of 230, as a known bug. |
| `LibtorrentResumesAtABackupURLAndReturnsToItsFirst`, second case | **Refused.** A start is late by over 370 s, which is past libtorrent's patience. It counts 600 of 800, as a known bug. |
| The other scripted twins of `echoes_test.go`, `late_requests_test.go`, `orders_test.go`, `rearranged_test.go`, `runs_test.go` and `steps_test.go` | Agreed. Each has a second URL that is slow or down, or a repeated request. |

The twins of generated histories, those of `courses_test.go`, and those of recordings outside the two tests above were not read.

### The others

| former known bug | verdict |
| --- | --- |
| `ALyingMachineMintsItsTakes`, `ARevokedWatchInACrowdPaysNobody`, `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker`, `AStormHoldsTheSurplusOfMembersThatNoWitnessReaches`, both of `UnseenLeechers`, `AFakerWhoseClaimFitsTakesALateSeedersCopy`, `ALateDownloadReleasesNothingOfSeveralUploaders`, `ThreeLyingMachinesConvictAnHonestMember`, `AnEnemyWhoLearnsTheLengthConvictsAnHonestMember`, `ADownloadUnderALostRuleIsCharged`, `HistoryWithNoSoundCopyIsNeverMended`, `ACrashLosesTheLastBytesOfASession`, `AReaderThatIsFarBehindMissesAPeersEnd`, `SeedingTimeLags`, `AQueueOfSecondsLeavesNoLeader` | A known bug already required the right value again. |
| `ACheatThatSplitsItsClaimsPassesEveryTrial`, `ACheatThatKeepsAnnouncingEndsEveryTrial`, `ARingWithoutDataIsNotSuspected` | They require a referral or a concern, which is safe. That no conviction follows is `KnownBugACheatThatCannotBeDialledIsNeverConvicted`. |
| `FakeSeedersHoldHonestUploadInASmallStormWithFewAudits`, `UploadWhoseDownloadWasLostStaysHeld`, `ALargeStormWithoutWitnessesShortsItsSeeders` | Agreed above, as R39 to R41. The simulated storm's floor is 90% again. |
| `ASecondStayUnderOnePeerIDIsWaitedFor`, `AWitnessThatNumbersOnOwesNothingAfterASlowFirstReport` | Agreed. One input serves both histories, and to wait is safe. |
| `TwoOldDisksGoOnWithoutTheirLastWrites` | **Refused,** since writes are lost. `KnownBugAMajorityOfOldDisksGoesOnWithoutItsLastWrites` already had it. |
| `ATokenThatNoCopyOfTheDirectoryHasIsLost` | **Refused.** The two files were never compared, and a free download is charged. It is `KnownBugATokenThatWasSpentDuringAnEarlierReleasesBackupIsLost`. |
| `AHalfClosedWriteIsRefused` | **Refused.** [The argument](bugs/K64-half-closed-write.md) is sound, but no test played it. The deleted known bug is back, and a later twin is agreed below. |

## The latest twins

A third reviewer judged these. It wrote none of them, but made the one change to N286's test that is named below.

| bug | test | verdict |
| --- | --- | --- |
| K64, the half-closed write | `TestAHalfClosedWriteReachesANodeLikeAnAbandonedOne` | **Agreed.** Both clients go through a stalled relay, which passes on the same bytes and the same FIN. Delays are within the assumptions. The 503 is safe, since it loses nothing and makes no abandoned write. |
| N286, an accomplice's refused peer | `TestKnownBugAnAccomplicesRefusedPeerExcusesAFaker` | **Agreed,** where no audit tells the two apart. The shard's commands are equal byte for byte, and the bytes stay held. The honest history is a restarted leecher that dials the peers it remembers. As first written it reported no download while it took 8 GiB, so the refused peer now reports that in both. The twin does not cover a faker's own refused peer beside other uploaders. |
| N514, an announce that equals an earlier run's | `TestKnownBugAnAnnounceThatEqualsAnEarlierRunsIsPricedByTheNext` | **Refused.** The input is identical, but the answer is too high: 1,200 bytes are charged for 1,050, and real processes awarded 120 MiB for 105. The lower of the two prices is too high in neither history, and was not tried. The copy's history also takes two faults at once, since the copy must come just when the client's own announce is lost. |
| R86, a signed backup that is taken back | `TestABackupThatWasTakenBackIsTheSameAsOneThatEndedThere` | **Refused.** The stores are equal, but the restore goes ahead without acknowledged writes, which is the unsafe answer. The operator also knows when the cluster was lost, and that differs between the two. A restore that asked for that time, and refused a backup that ends well before it, would be safe in both. |

These are argued from one history, or from none, and so are not twins. They are open.

| bug | what is argued |
| --- | --- |
| R92 | One who poses as a seeder sends what a seedbox does. The answer gives addresses away. |
| R12, R13 | A resent start that moves the timer sends what a resume without a `stopped` does. The total is too high. |
| R56 | A freeleech fell between two passes of a bridge. The agreed twin has no bridge. |
| N74, N75, R88, R90 | A node that missed a removal, a silent balancer's first forger, a removed scraper, and a front-end node that misstates addresses. |

## Five twins of access

The last four bugs of the table above, and N241, now have tests with two histories. A fourth reviewer, who wrote none of them, read each. **All five are refused,** so these bugs are open. The tests stay, since they show what a fix would cost.

| bug | test | identical input | within the assumptions | safe answer |
| --- | --- | --- | --- | --- |
| N241 | `TestALapsedRotationIsTheSameWhetherItsNewTokenWasLostOrKept` | Yes, though both histories are the same steps until they are compared. | Yes. | **No.** A leaked token keeps all its rights. Ending it would lock the other operator out, which is a heavy cost but gives nothing away. |
| R88 | `TestANodeThatIsCutOffFromARemovalIsLikeOneWhoseOthersHaveDied` | Yes. One flag stands for both the deaths and the partition. | Yes. | **No.** A removed token is served, against the promise that a withdrawal reaches a cut-off node in 4 s. To refuse is safe in both, and costs the detail of alerts. |
| N74 | `TestANodeThatMissedARemovalMeetsWhatItWouldWithoutOne` | **Not shown.** It compares a stopped node's files, and files that it has just copied back. Neither history gets as far as a greeting. | Yes. | **No.** The removed node is accepted. Refusing a removal while another node is down is a remedy, which was rejected for its cost and not tried. |
| N75 | `TestTheFirstForgerBehindASilentBalancerSendsWhatASoundBalancerDoes` | Yes. | **No.** The forger needs a balancer that is not set up as the manual says. | **No.** The forged address is believed. |
| R90 | `TestAFrontEndNodeThatMisstatesAnAddressSendsWhatAnHonestOneDoes` | Yes, through a real link. | **No.** One history has a node with a valid certificate that lies. | **No.** The false address is believed. |

The reviewer knows no remedy for R90, nor for what the fix of N75 has left. Both need a fault that the promises exclude.
