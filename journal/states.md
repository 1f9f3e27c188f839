# The state of every bug at release 2b0a0042

Feature level 4 replaced most of the mechanisms below, and `docs/known-issues.md` has what is still open. This page is the record of what had been tried until then.

The K numbers were on record at release 79328b7, and testers found the F numbers in it. The later bugs were found since, many of them in our own fixes.

A bug that is partly fixed takes the state of what is left, or the worst state if several cases are left. An attempt counts only if its code was run, and a proof only if it covers the very case. A fix that is known to work and was not made counts as not reached.
So "not reached" can stand beside a fix that mended most of a bug. The tests of what is left are named without `TestKnownBug`, and [the last table](#open-cases) has the state of each.

A remainder that has no test is not among the README's known issues either. [Five limits under load](bugs/K44-K53-K60-limits-under-load.md#why-five-have-no-expected-fail-test) cannot have one.

K73 to K85 are gaps in the tests. Those that were not reached break no promise that we know of, since none is a fault of the product.

| state | F | K | later bugs | open cases |
| --- | --- | --- | --- | --- |
| fixed | F1-F6, F8, F11, F13-F22, F24-F40, F43-F57, F59-F83, F85-F104 | K1-K2, K16, K28, K39, K41, K47, K56, K63, K65, K68 | 171 | 0 |
| tried and failed | F7, F42, F84 | K5, K9, K11, K15, K20-K22, K29-K32, K34-K35, K40, K42-K43, K48, K50, K77 | 45 | 60 |
| shown to be impossible | F9-F10, F12, F41, F58 | K3-K4, K6-K8, K10, K12-K14, K17-K19, K24, K36-K37, K57, K64, K66-K67 | 21 | 56 |
| breaks no promise | F23 | K23, K25-K27, K33, K38, K49, K53-K55, K58-K62, K69-K72, K78-K79, K85 | 5 | 2 |
| not reached | | K44-K46, K51-K52, K73-K76, K80-K84 | 6 | 7 |

## F numbers

| bug | state | test of the fix | what is left |
| --- | --- | --- | --- |
| [F1](bugs/F01-neighbour-convicts.md) | fixed | `TestTrialsThatWereNotDialledOnlyRefer` | |
| [F2](bugs/F02-empty-voter-clears-old-disk.md) | fixed | `TestAnEmptyVoterClearsNoOldDisk` | What is left is K7. |
| [F3](bugs/F03-log-cut-short.md) | fixed | `TestALogThatEndsEarlyIsDamaged` | Damage to the last frame is a later bug. |
| [F4](bugs/F04-backup-through-full-disk.md) | fixed | `TestAStoreThatDropsCommitsExportsNothing` | |
| [F5](bugs/F05-roster-change-lost.md) | fixed | `TestAWriteFailsForAsLongAsItsGroupIsDown` | |
| [F6](bugs/F06-key-guards-only-first-step.md) | fixed | `TestEveryWritingRouteIsRaced` | |
| [F7](bugs/F07-two-urls-count-twice.md) | tried and failed | `TestRunsOfStockClients` | `AnUnknownTiersLateStoppedCountsARunTwice`, `AURLThatIsAddedAmidFailuresCountsTooMuch`, `RemovingTransmissionsFirstURLLosesBytes` |
| [F8](bugs/F08-completed-under-new-id.md) | fixed | `TestRunsOfStockClients` | |
| [F9](bugs/F09-late-start-loses-a-run.md) | shown to be impossible | `TestRunsOfStockClients` | `AnUnknownClientsFirstLateStartLosesTheRunBefore` |
| [F10](bugs/F10-resume-after-backup.md) | shown to be impossible | `TestAResumeThatOnlyALostClusterHeard` | `TransmissionsResumeLooksLikeASecondURLAfterARestore` |
| [F11](bugs/F11-paused-node-submits-old-announces.md) | fixed | `TestRequestsOlderThanTheGraceAreDropped` | |
| [F12](bugs/F12-seq-order-changes-total.md) | shown to be impossible | `TestWithSeqAnyOrderGivesTheSameTotal` | `AFallOfUploadedBehindAGapOpensARun` |
| [F13](bugs/F13-a-hang-up-kills-the-https-port.md) | fixed | `TestAClientThatHangsUpEndsOnlyItsConnection` | |
| [F14](bugs/F14-a-shorter-interval-makes-replicas-differ.md) | fixed | `TestACopyThatIsRestoredAtRandomStaysEqual` | |
| [F15](bugs/F15-free-download-loses-its-source.md) | fixed | `TestAFreeDownloadKeepsItsDownloaderIntoTheNextWindow` | |
| [F16](bugs/F16-own-download.md) | fixed | `TestNobodysDownloadBacksItsOwnUpload` | |
| [F17](bugs/F17-fresh-seeder.md) | fixed | `TestAMemberThatSeedsRightAfterALongDownloadIsPaid` | |
| [F18](bugs/F18-storm-first-seeder.md) | fixed | `TestAStormsFirstSeederMustSendAGoodPiece` | One route that paid under load was never traced, and has not shown in twelve runs. |
| [F19](bugs/F19-failed-write-kills-witness.md) | fixed | `TestNothingIsWrittenAfterAFailedWrite` | |
| [F20](bugs/F20-any-400-deletes-reports.md) | fixed | `TestOnlyTheClustersRefusalOfAnEventDropsIt` | |
| [F21](bugs/F21-the-reconciler-undoes-calls.md) | fixed | `TestACallOutlastsAPassThatReadItsRowBefore` | |
| [F22](bugs/F22-summer-time-stops-credit.md) | fixed | `TestAnHourThatTheDatabasesZoneSkipsStopsNothing` | |
| [F23](bugs/F23-replaced-operator-token.md) | breaks no promise | `TestWhichOperatorsTokenANodeMayHonour` | A node without a quorum takes its file's token for the status and a vouch, which is a promised exception. |
| [F24](bugs/F24-leading-zero-is-octal.md) | fixed | `TestPaddedNumbersAreDecimal` | |
| [F25](bugs/F25-export-shows-audits.md) | fixed | `TestStaffWork` | |
| [F26](bugs/F26-missing-record-pays.md) | fixed | `TestAnUnavailableRecordOnlyDelaysCredit` | |
| [F27](bugs/F27-unmet-audit-fails.md) | fixed | `TestAFreeDownloadWaitsForItsMembersFirstPiece` | |
| [F28](bugs/F28-seeding-time-beside-another-client.md) | fixed | `TestSeedingTimeIsTheTimeInWhichAnyOfAMembersClientsSeeds` | |
| [F29](bugs/F29-stale-left-after-recheck.md) | fixed | `TestARecheckChangesWhatAPeerLacks` | |
| [F30](bugs/F30-token-ends-at-the-wrong-time.md) | fixed | `TestATokenEndsWithTheFirstSnatchUnderIt` | |
| [F31](bugs/F31-multipliers-cut-to-whole-percents.md) | fixed | `TestTheProductOfThreePercentagesReachesWindowsAndTheLedgerWhole` | |
| [F32](bugs/F32-idle-peer-taken-for-stale.md) | fixed | `TestAnIdlePeerIsHeardThoughItsDownloadedHasDipped` | Its rule caused `RegularReplaysOfAStragglerCountARunTwice`. |
| [F33](bugs/F33-old-passkey-speaks-for-new-peers.md) | fixed | `TestAReplacedPasskeyLeavesAPeerOfTheNewOneListed` | |
| [F34](bugs/F34-announce-under-way-lists-again.md) | fixed | `TestAnAnnounceThatAnUnlistingOvertookCountsAndListsNobody` | |
| [F35](bugs/F35-late-copy-lists-stopped-peer.md) | fixed | `TestALateCopyListsNoPeerThatHasStopped` | |
| [F36](bugs/F36-download-slots.md) | fixed | `TestASlotIsATorrent` | |
| [F37](bugs/F37-imported-peers-pass-the-rules.md) | fixed | `TestAnImportedPeerThatWouldBeRefusedIsOnlyABase` | |
| [F38](bugs/F38-two-snatches-in-one-delivery.md) | fixed | `TestEachSnatchOfOneDeliveryIsRecorded` | |
| [F39](bugs/F39-erased-peers-never-end.md) | fixed | `TestAReaderOfChangesLearnsThatAnErasedMembersPeersAreGone` | |
| [F40](bugs/F40-silent-peer-loses-last-bytes.md) | fixed | `TestASilentTransmissionKeepsItsLastBytes` | |
| [F41](bugs/F41-storm-old-seeders.md) | shown to be impossible | `TestAStormWithoutWitnessesPaysEverySeeder` | `ALargeStormWithoutWitnessesShortsItsSeeders` |
| [F42](bugs/F42-revoked-machine.md) | tried and failed | `TestARevokedHostHasDeniedItsTake` | `ARevokedWatchInACrowdPaysNobody` |
| [F43](bugs/F43-witness-bytes-forgotten.md) | fixed | `TestBytesThatAreKnownLateAreStillPaid` | |
| [F44](bugs/F44-pardon-eats-later-bytes.md) | fixed | `TestAPardonHasPaidNoLaterClaim` | |
| [F45](bugs/F45-late-join.md) | fixed | `TestAnAssignedWitnessOwesReportsFromItsAssignmentHoweverLateItJoins` | |
| [F46](bugs/F46-directory-outage-runs-deadlines.md) | fixed | `TestNoDeadlineRunsWhileTheDirectoryIsAway` | |
| [F47](bugs/F47-downloader-leaves.md) | fixed | `TestAFreeDownloadWaitsForItsMembersFirstPiece` | |
| [F48](bugs/F48-expiry-put-off.md) | fixed | `TestReleasesDoNotPutOffTheExpiryOfOtherBytes` | |
| [F49](bugs/F49-decoy-peer.md) | fixed | `TestASecondPeerIDKeepsNoSeederFromItsTrials` | |
| [F50](bugs/F50-cap-overrun.md) | fixed | `TestACallerThatSendsWhatNobodyAskedForIsShutOut` | |
| [F51](bugs/F51-nested-hello.md) | fixed | `TestADeeplyNestedHelloIsIgnored` | |
| [F52](bugs/F52-full-spool-hangs.md) | fixed | `TestOpeningOnAFullDiskEndsTheProcess` | |
| [F53](bugs/F53-damaged-spool.md) | fixed | `TestADamagedSpoolIsReportedAndRepeatsNoTask` | |
| [F54](bugs/F54-restart-twice.md) | fixed | `TestARestartTakesTheLeaseWhicheverEarlierProcessHasIt` | |
| [F55](bugs/F55-lease-outage.md) | fixed | `TestNoOutageRunsALeaseOut` | |
| [F56](bugs/F56-long-report.md) | fixed | `TestAReportWithTooManyEntriesIsRefused` | |
| [F57](bugs/F57-circles-miscount.md) | fixed | `TestACircleCountsEachSwarmOnce` | |
| [F58](bugs/F58-late-download-releases-nothing.md) | shown to be impossible | | `ALateDownloadReleasesNothingOfSeveralUploaders` |
| [F59](bugs/F59-one-shard-stops-witnesses.md) | fixed | `TestAShardThatIsAwayHoldsUpNoOthersTasks` | |
| [F60](bugs/F60-restore-repeats-draws.md) | fixed | `TestARestoredShardAsksForNoLengthThatWasDrawnBefore` | |
| [F61](bugs/F61-late-backing-multiplier.md) | fixed | `TestLateBackingIsPaidAtItsOwnMultiplier` | |
| [F62](bugs/F62-two-accounts-start-storm.md) | fixed | `TestPeerIDsOfAFewMembersMakeNoStorm` | |
| [F63](bugs/F63-seeder-with-wrong-left.md) | fixed | `TestBytesThatAreKnownLateAreStillPaid` | |
| [F64](bugs/F64-history-cut-short.md) | fixed | `TestEachKindOfFileIsMendedWhenCutShortOrRemoved` | |
| [F65](bugs/F65-ready-without-an-https-port.md) | fixed | `TestANodeIsNotReadyWhileItsTLSProcessIsSilent` | |
| [F66](bugs/F66-link-beside-probation.md) | fixed | `TestLeadersMoveAroundABrokenLinkBesideANodeOnProbation` | |
| [F67](bugs/F67-stalled-disk-refuses.md) | fixed | `TestTheDirectoryFollowsOnAStalledDiskOrItsNodeIsNotReady` | |
| [F68](bugs/F68-second-restore.md) | fixed | `TestEachRestoreHasItsOwnEpochOnEveryNode` | |
| [F69](bugs/F69-backup-overwrites.md) | fixed | `TestAFileThatAppearsMeanwhileIsNotReplaced` | |
| [F70](bugs/F70-replaced-machine-returns.md) | fixed | `TestAFormerStoreIsAdmittedOnlyAtItsNodesAddress` | |
| [F71](bugs/F71-init-and-add-node.md) | fixed | `TestARetiredMachineComesBackUnderANewID` | |
| [F72](bugs/F72-token-file.md) | fixed | `TestATokenFileGivesTheTokenOrIsRefused` | |
| [F73](bugs/F73-remove-before-roster.md) | fixed | `TestAStartingNodeRemovesNoNodeThatMayHoldReplicas` | |
| [F74](bugs/F74-one-shard-stops-the-feed.md) | fixed | `TestPagesSayThatAShardIsMissing` | |
| [F75](bugs/F75-peer-list-skips.md) | fixed | `TestAPeerListHasEachSteadyPeerOnce` | |
| [F76](bugs/F76-idle-connections-end-node.md) | fixed | `TestThePortLeavesDescriptorsForFiles` | |
| [F77](bugs/F77-witnesses-fetch-files.md) | fixed | `TestTasksInOneTorrentFetchItsFileOnce` | |
| [F78](bugs/F78-replies-unbounded.md) | fixed | `TestFewLargeListsAreMadeAtOnce` | |
| [F79](bugs/F79-large-window-only-on-leader.md) | fixed | `TestAWindowOfAnySizeIsReadInParts` | |
| [F80](bugs/F80-a-paused-bridge-stops-the-other.md) | fixed | `TestABridgeThatStopsInATransactionStopsNoOther` | |
| [F81](bugs/F81-search-never-learns-of-seeders.md) | fixed | `TestTimesAreWrittenAsTheSiteReadsThem` | |
| [F82](bugs/F82-a-restore-ends-the-move-early.md) | fixed | `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout` | |
| [F83](bugs/F83-a-restore-repeats-snatches.md) | fixed | `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout` | |
| [F84](bugs/F84-a-restore-moves-history.md) | tried and failed | `TestARestoreLeavesEachTorrentItsOwnBytes` | `ABackupOfOverThreeDaysMovesBytesBetweenTorrents` |
| [F85](bugs/F85-a-deletion-charges-token-holders.md) | fixed | `TestATokenOutlastsItsTorrentAndItsMembersAccount` | |
| [F86](bugs/F86-a-failed-call-registers-a-bare-torrent.md) | fixed | `TestATorrentWhoseCallFailedIsLoadedWithItsRules` | |
| [F87](bugs/F87-second-import-keeps-the-old-base.md) | fixed | `TestASecondImportMovesTheBaseOfAPeerThatHasNotAnnounced` | |
| [F88](bugs/F88-the-move-serves-too-early.md) | fixed | `TestNobodyIsServedUntilThePeersAreLoaded` | |
| [F89](bugs/F89-moved-peer-loses-its-first-rise.md) | fixed | `TestAPeerThatMovesAndSoonEndsLosesNoBytesAfterItsFirstAnnounce` | From level 5 an imported peer at a new address loses its first rise again, for [R16](bugs/R16-imported-peer-heard-only-elsewhere.md). |
| [F90](bugs/F90-an-unsaved-passkey-stays.md) | fixed | `TestAPasskeyThatWasNeverSavedIsUndoneThoughNoPassSawItsCall` | |
| [F91](bugs/F91-a-long-prefix-stops-the-bridge.md) | fixed | `TestUnusableRowsHoldUpNoOthers` | |
| [F92](bugs/F92-ghost-seeders.md) | fixed | `TestPeersThatARestoreLacksEndOnTheSite` | |
| [F93](bugs/F93-going-back-is-never-ready.md) | fixed | `TestAMemberWhoseRowIsGoneHoldsUpNoGoingBackAndIsPaidIfItReturns` | |
| [F94](bugs/F94-a-bridge-deletes-the-shared-socket.md) | fixed | `TestASharedSocketIsServedWhicheverBridgeStops` | |
| [F95](bugs/F95-a-new-upload-gets-old-credit.md) | fixed | `TestBytesKeepTheSiteIDUnderWhichTheyWereAnnounced` | |
| [F96](bugs/F96-an-enabled-member-cannot-download.md) | fixed | `TestACallHoldsOnlyWhatItSaidAndOnlyUntilItsRowChanges` | |
| [F97](bugs/F97-download-waits-too-long.md) | fixed | `TestAnHonestRatioNeverDipsAndNoDownloadWaitsForLong` | |
| [F98](bugs/F98-unknown-nested-field.md) | fixed | `TestInputThatCouldBeMisreadChangesNothing` | |
| [F99](bugs/F99-repeated-flag.md) | fixed | `TestTheOccurrencesOfAListAddUp` | |
| [F100](bugs/F100-access-log-out.md) | fixed | `TestAccessLogSparesItsInputsAndHidesItsOutput` | |
| [F101](bugs/F101-revocation-reports-false-unban.md) | fixed | `TestARevocationLiftsOnlyTheBansThatItSaysItDoes` | |
| [F102](bugs/F102-stale-page-decides.md) | fixed | `TestAPardonPaysWhatItsButtonSaidOrNothing` | |
| [F103](bugs/F103-console-false-statements.md) | fixed | `TestAMembersPageAgreesWithEachStageOfEnforcement` | |
| [F104](bugs/F104-one-row-stops-all-credit.md) | fixed | `TestTheServersSettingsStopNothing` | |

## K numbers

| bug | state | test of the fix | what is left |
| --- | --- | --- | --- |
| [K1](bugs/K01-K02-restart-past-the-quota.md) | fixed | `TestAPeerThatLostItsRecordCanRestart` | |
| [K2](bugs/K01-K02-restart-past-the-quota.md) | fixed | `TestAPeerThatLostItsRecordCanRestart` | |
| [K3](bugs/K03-restart-looks-like-a-replay.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `ARestartUnderTheSameNameCanLookLikeAReplay` |
| [K4](bugs/K04-held-run-is-lost.md) | shown to be impossible | `TestDisturbedRunsWithoutTrackerIDs` | `ARunThatEndsWhileItIsHeldBackIsLost`, `AStoppedThatComesAfterTheNextRunLosesBytes` |
| [K5](bugs/K05-K15-two-machines.md) | tried and failed | | `TwoMachinesUnderOnePeerIDLoseBytes` |
| [K6](bugs/K06-restart-after-a-flood.md), [2](bugs/K06-seq-gives-up-a-missing-number.md) | shown to be impossible | `TestAMissingNumberCountsHoweverManyRunsFollowIt` | `ARestartAfterAFloodOfAnnouncesCountsNothing`, `AMissingNumberIsGivenUpAfterHundredsOfOthers` |
| [K7](bugs/K07-two-old-disks.md) | shown to be impossible | | `TwoOldDisksGoOnWithoutTheirLastWrites` |
| [K8](bugs/K08-two-partial-histories.md) | shown to be impossible | `TestTwoPartialHistoriesAreJoined` | `HistoryWithNoSoundCopyIsNeverMended` |
| [K9](bugs/K09-salvage-counts-twice.md) | tried and failed | `TestSalvageCountsNoUploadTwice` | `SalvageLeavesOutWhatOnlyAMemberShardHolds` |
| [K10](bugs/K10-what-a-restore-loses.md) | shown to be impossible | | `UploadWhoseDownloadWasLostStaysHeld` |
| [K11](bugs/K11-crash-loses-reports.md) | tried and failed | `TestATrialThatACrashCutShortIsNeitherRepeatedNorDiscarded` | `ACrashLosesTheLastBytesOfASession` |
| [K12](bugs/K12-K14-imitations.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `ALateStartUnderASecondKeyCountsARunTwice` |
| [K13](bugs/K12-K14-imitations.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `AnOldStartInPlaceOfAResumeCountsARunTwice` |
| [K14](bugs/K12-K14-imitations.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `AStoppedAheadOfItsRunCountsItTwice` |
| [K15](bugs/K05-K15-two-machines.md) | tried and failed | | `TwoMachinesOnABadNetworkCountTooMuch` |
| [K16](bugs/K16-kept-totals.md) | fixed | `TestKeptTotalsOnWorseNetworks` | |
| [K17](bugs/K17-later-than-the-grace.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `ARequestLaterThanTheGraceCountsTwice` |
| [K18](bugs/K18-hybrid-counts-twice.md) | shown to be impossible | `TestAHybridsSecondHashIsNoTorrentOfItsOwn` | A second hash that the site never gave cannot be computed from the first. |
| [K19](bugs/K19-a-move-pays-a-trial-again.md) | shown to be impossible | `TestAMoveIsRefusedWhileEarlierUploadIsUnsettled` | The bridges refuse. The tracker cannot know what another consumer has paid. |
| [K20](bugs/K20-storm-cheats.md) | tried and failed | `TestAStormHoldsASurplusUntilAGoodPieceComes` | `OneEarlierPieceLetsADatalessAccountGainInAStorm`, `AStormHoldsTheSurplusOfMembersThatNoWitnessReaches` |
| [K21](limits-of-estimation.md) | tried and failed | | `CheatsArePaid` |
| [K22](limits-of-estimation.md) | tried and failed | | `CheatsArePaid` |
| [K23](limits-of-estimation.md) | breaks no promise | | These are targets. Confidence is promised only for honest claims. |
| [K24](bugs/K24-unseen-leechers.md) | shown to be impossible | `TestASoleUploaderIsPaidEveryReportedDownloadThoughItIsSuspected` | `UnseenLeechersMakeAnHonestSeederSuspect` |
| [K25](limits-of-estimation.md) | breaks no promise | | Such upload is promised only the allowance. |
| [K26](limits-of-estimation.md) | breaks no promise | | Payment is promised to wait where there is a gap. |
| [K27](limits-of-estimation.md) | breaks no promise | | Duplicate blocks are promised to back nothing. |
| [K28](bugs/K28-clients-that-announce-seldom.md) | fixed | `TestClientsThatAnnounceFarLessOftenThanAskedArePaid` | |
| [K29](bugs/K29-fakers-keep-the-slack.md) | tried and failed | `TestTheSlackIsOnlyForMembersWithASignOfTheData` | `CheatsArePaid`, `AFakerThatNoWitnessCanAskKeepsTheSlack` |
| [K30](bugs/K30-accomplices-in-turn.md) | tried and failed | `TestFreeCopiesAreCappedHoweverManyAccomplicesTakeTurns` | `OrdinaryDownloadersLiftTheLimitOnFreeCopies` |
| [K31](limits-of-estimation.md) | tried and failed | | `FakersThatNoAuditWasSentToArePaid` |
| [K32](limits-of-estimation.md) | tried and failed | | `CheatsArePaid` |
| [K33](bugs/K33-K71-cheats-that-escape-trials.md) | breaks no promise | | Only closed audits may convict, and such a cheat is flagged and hardly paid. |
| [K34](bugs/K34-convicted-lower-the-bar.md) | tried and failed | `TestTheLikeliestBytesArePaidFirst` | `CheatsThatCannotBeDialledArePaid`. The run on 1,000 machines was not traced in full, or repeated. |
| [K35](limits-of-estimation.md) | tried and failed | | `UnseenLeechersBreakTheConfidence` |
| [K36](bugs/K36-lying-machine-mints.md) | shown to be impossible | | `ALyingMachineMintsItsTakes` |
| [K37](bugs/K37-assumptions-of-conviction.md) | shown to be impossible | `TestASecondEndpointAsksForANewPasskey` | `ThreeLyingMachinesConvictAnHonestMember`, `AnEnemyWhoLearnsTheLengthConvictsAnHonestMember`, `AThiefConvictsAnOwnerWhoNeverAnnounced` |
| [K38](limits-of-estimation.md) | breaks no promise | | A held take waits for a good piece, as promised. Circles with only freeleech were not run again. |
| [K39](bugs/K39-late-backing-in-a-merged-period.md) | fixed | `TestALateDownloadPassesOverClaimsThatEndedBeforeIt` | |
| [K40](bugs/K40-switch-from-level-1.md) | tried and failed | `TestTheSwitchFromLevel1ReadsTheReportedDownloadsFromHistory` | `ADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1`, `ALateSeederLosesItsBackingAtASwitchWithoutHistory` |
| [K41](bugs/K41-priors-that-do-not-fit.md) | fixed | `TestEachPriorFitsInSomeTurn` | |
| [K42](bugs/K42-K43-a-full-link-stays-full.md) | tried and failed | `TestAFullLinkRecoversOnlyWhenThrottled` | `ALeaderWithLittleRoomRecoversSlowly` |
| [K43](bugs/K42-K43-a-full-link-stays-full.md) | tried and failed | `TestAFullLinkRecoversOnlyWhenThrottled` | `AQueueOfSecondsLeavesNoLeader`, `ALeaderWithLittleRoomRecoversSlowly`, `AFullBufferOfUnderThreeSecondsIsNotDrained` |
| [K44](bugs/K44-K53-K60-limits-under-load.md) | not reached | | The audits are cheaper, but the run on 1,000 machines was not repeated. One machine cannot show it. |
| [K45](bugs/K44-K53-K60-limits-under-load.md) | not reached | | It misses the promised rate on 4 cores, which is speed work. A test would assert a speed. |
| [K46](bugs/K44-K53-K60-limits-under-load.md) | not reached | | In the gate's model the manual's descriptors hold those announces. The run was not repeated, and a test of its 2.2 s would assert a time. |
| [K47](bugs/K47-slow-node-on-three-sites.md) | fixed | `TestASickNodeIsFoundOnThreeSites` | |
| [K48](bugs/K44-K53-K60-limits-under-load.md) | tried and failed | | `ANodeThatFallsSickDuringAnImportKeepsItsShards` |
| [K49](bugs/K44-K53-K60-limits-under-load.md) | breaks no promise | | Only the sick node refuses, which it may. |
| [K50](bugs/K44-K53-K60-limits-under-load.md) | tried and failed | | `ANodeThatIsStillBehindShedsDuringAnElection`. It shows on busy cores. That the test has its cause is from reading. |
| [K51](bugs/K44-K53-K60-limits-under-load.md) | not reached | | It did not show in six runs, and the restart on aged state was not repeated. No trigger is known for a test. |
| [K52](bugs/K44-K53-K60-limits-under-load.md) | not reached | | One torrent at that rate is beyond the promised size. The miss at tenfold is speed work, and takes 15 nodes to show. |
| [K53](bugs/K44-K53-K60-limits-under-load.md) | breaks no promise | | Both waits are promised, and each protects data or a deadline. |
| [K54](bugs/K54-ready-beside-a-stopped-shard.md) | breaks no promise | `TestACommandThatCannotBeAppliedStopsItsGroupAlone` | Readiness is fixed. A replica that stops or differs is promised not to be rebuilt unasked. |
| [K55](bugs/K55-backup-fails-on-deletion.md) | breaks no promise | `TestTheDirectoryIsCopiedWholeWhateverItDeletesMeanwhile` | What is left fails openly, in the cases that are promised to. |
| [K56](bugs/K56-spilled-findings.md) | fixed | `TestSpilledFindingsAreDeletedAWeekOrTwoAfterTheirDelivery` | |
| [K57](bugs/K57-removed-node-before-roster.md) | shown to be impossible | `TestARemovedNodeIsRefusedBeforeTheRosterIsLoaded` | `AnEmptyNodeGreetsARemovedOne` |
| [K58](limits-that-break-no-promise.md) | breaks no promise | | No encryption is promised, and an erased member is gone from what is served. |
| [K59](limits-that-break-no-promise.md) | breaks no promise | | The 4 s and those routes are the promised exceptions. |
| [K60](bugs/K60-invented-user-agents.md), [2](bugs/K44-K53-K60-limits-under-load.md) | breaks no promise | `TestAMemberThatInventsUserAgentsBlanksNobodyElses` | User agents are fixed. The floods are within the stated limits. |
| [K61](limits-that-break-no-promise.md) | breaks no promise | | The limits are promised for one member on one torrent. |
| [K62](limits-that-break-no-promise.md) | breaks no promise | | No fault is known. |
| [K63](bugs/F06-key-guards-only-first-step.md) | fixed | `TestEveryWritingRouteIsRaced` | |
| [K64](bugs/K64-half-closed-write.md) | shown to be impossible | | `AnAttemptUnderAForgottenKeyTakesEffectAgain`, `AHalfClosedWriteIsRefused` |
| [K65](bugs/K65-short-first-report.md) | fixed | `TestAShortFirstReportOfAWitnessWithASlowClockIsMissed` | |
| [K66](bugs/K66-clock-ahead.md) | shown to be impossible | `TestAWitnessWhoseClockIsAheadOwesOnlyWhatItHasNotReported` | `AWitnessThatNumbersOnOwesNothingAfterASlowFirstReport` |
| [K67](bugs/K67-an-overloaded-https-port-resets.md), [2](bugs/K67-claimed-lags.md) | shown to be impossible | `TestTrackerIDsTellHistoriesApart` | `ClaimedLagsWhileAnAnnounceIsHeldBack`, `AnOverloadedHTTPSPortResetsInPlaceOfAnswering` |
| [K68](bugs/K68-audit-log-shows-unmade-decision.md), [2](bugs/K68-convictions-pass-the-limit.md), [3](bugs/K68-race-for-the-last-slot.md) | fixed | `TestAWriteWhoseNodeDiesIsMadeAndLoggedOrNeither`, `TestSimultaneousConvictionsStopAtTheLimit`, `TestTwoNodesDoNotBothGiveTheLastSlot` | |
| [K69](bugs/K69-released-bytes-name-no-torrent.md) | breaks no promise | `TestLaterTransfersNameTheirTorrents` | `AReaderThatIsFarBehindMissesAPeersEnd`, `SeedingTimeLags` |
| [K70](limits-that-break-no-promise.md) | breaks no promise | | Those columns are missing features. |
| [K71](bugs/K33-K71-cheats-that-escape-trials.md) | breaks no promise | | No time is promised for a referral, and the fake bytes are held meanwhile. |
| [K72](limits-that-break-no-promise.md) | breaks no promise | | Two builds must apply one log alike, so the old level is promised to hold. |
| [K73](bugs/K73-allowances-hide-faults.md) | not reached | `TestGeneratedHistories` | A fault beside an imitation is still bounded only by the allowance. |
| [K74](why-the-checks-missed.md) | not reached | | It needs separate machines. |
| [K75](why-the-checks-missed.md) | not reached | | Many kinds were added. The witness program, revocations, expiry, vouching and overload were not. |
| [K76](why-the-checks-missed.md) | not reached | | The excuses are narrower, but no run with a lossy link was repeated. |
| [K77](limits-of-estimation.md) | tried and failed | | `CheatsThatCannotBeDialledArePaid` |
| [K78](limits-of-estimation.md) | breaks no promise | | A download that is not reported is promised to back nothing. |
| [K79](tests-against-the-release.md) | breaks no promise | | Each test fails with its fix taken out of today's code. |
| [K80](bugs/K80-bound-test-passes-without-slots.md) | not reached | `TestNoUpsetAndNoNeighbourTakesTheEValuePastTheMartingale` | Giving up slots, the bounds on memory and the conversion rest on reading. |
| [K81](why-the-checks-missed.md) | not reached | | No site's PHP was run. |
| [K82](why-the-checks-missed.md) | not reached | | No container was built, and no alert was made to fire. |
| [K83](why-the-checks-missed.md) | not reached | | CI has the flags. The simulator still has no ports, TLS or slow reads. |
| [K84](why-the-checks-missed.md) | not reached | | Faults on followers and further ratio tools were not measured. |
| [K85](library-assumptions.md) | breaks no promise | | No failure is known. |

## Later bugs

| bug | state | test of the fix | what is left |
| --- | --- | --- | --- |
| [a copied start at another name](bugs/a-resume-that-only-a-backup-url-hears.md) | shown to be impossible | | `ACopiedStartAtAnotherNameAndAReconnectCountARunTwice` |
| [a copied start hides a tier](recordings.md) | tried and failed | | `ACopiedStartHidesATierThatMissedItsStopped` |
| [a replay from an old address](campaign-failures.md) | tried and failed | | `AReplayFromAnOldAddressLetsAStragglerCountTwice` |
| [a tier that starts a moment later](placing-transmission.md) | shown to be impossible | | `ATierThatStartsAMomentLaterPassesForABackupURL` |
| [a-backup-url-beside-an-added-tier](bugs/a-backup-url-beside-an-added-tier.md) | fixed | `TestABackupURLsStoppedBesideAnAddedTierCountsOnce` | |
| [a-backup-url-returns-after-a-lost-reply](bugs/a-backup-url-returns-after-a-lost-reply.md) | fixed | `TestAURLThatReturnsAfterALostReplyBecomesTheHead` | |
| [a-banned-members-tokens-are-sent-for-ever](bugs/a-banned-members-tokens-are-sent-for-ever.md) | fixed | `TestTheTokenOfAMemberThatTheTrackerLacksWaitsForIt` | |
| [a-blacklist-removal-waits](bugs/a-blacklist-removal-waits.md) | fixed | `TestAClientListThatIsSavedAfterItsCallTakesEffect` | |
| [a-compaction-took-the-table-to-spoil](bugs/a-compaction-took-the-table-to-spoil.md) | fixed | `TestTwoPartialHistoriesAreJoined` | |
| [a-completed-without-its-start](bugs/a-completed-without-its-start.md) | fixed | `TestACompletedWithoutItsStartIsASnatch` | |
| [a-copied-start-holds-a-stopped](bugs/a-copied-start-holds-a-stopped.md) | fixed | `TestGeneratedHistories` | |
| [a-copy-behind-an-empty-stopped-adds-a-tier](bugs/a-copy-behind-an-empty-stopped-adds-a-tier.md) | fixed | `TestACopyBehindAnEmptyStoppedIsNoFurtherTier` | |
| [a-dash-names-a-backup](bugs/a-dash-names-a-backup.md) | fixed | `TestACommandLineThatCouldBeMisreadIsRefused` | |
| [a-deep-buffer-drains-slowly](bugs/a-deep-buffer-drains-slowly.md) | tried and failed | | `ADeepBufferDrainsSlowly` |
| [a-download-across-a-restore](bugs/a-download-across-a-restore.md) | tried and failed | `TestADownloadAcrossARestoreIsChargedByTheLowerOfTheBackupsRuleAndTodays` | `ADownloadUnderALostRuleIsCharged` |
| [a-failed-move-closes-a-live-tracker](bugs/a-failed-move-closes-a-live-tracker.md) | fixed | `TestAMoveThatFailsLeavesAClusterInUseServing` | |
| [a-failed-move-opens-a-new-cluster](bugs/a-failed-move-opens-a-new-cluster.md) | fixed | `TestAMoveThatFailsLeavesANewClusterClosed` | |
| [a-failed-takeover-stays-closed](bugs/a-failed-takeover-stays-closed.md) | fixed | `TestATakeoverThatFailsAtItsFirstStepLeavesTheClusterServing` | |
| [a-faker-keeps-a-late-seeders-backing](bugs/a-faker-keeps-a-late-seeders-backing.md) | shown to be impossible | `TestAnUnpaidFakerLeavesALateSeederItsBacking` | `AFakerWhoseClaimFitsTakesALateSeedersCopy` |
| [a-follower-that-catches-up-acknowledges-little](bugs/a-follower-that-catches-up-acknowledges-little.md) | tried and failed | | `AFollowerThatCatchesUpOnANarrowLinkAcknowledgesLittle` |
| [a-fresh-restore-blames-seeders](bugs/a-fresh-restore-blames-seeders.md) | fixed | `TestClaimsAcrossARestoreBlameNobodyHoweverFreshItsBackup` | |
| [a-full-disk-drops-the-restart-marker](bugs/a-full-disk-drops-the-restart-marker.md) | fixed | `TestReplicasThatAFullDiskSetsAsideStayCleared` | Only the simulator has shown it. |
| [a-gap-grows-after-it-is-seen](bugs/a-gap-grows-after-it-is-seen.md) | fixed | `TestOneOldGapShieldsNobodyForLong` | |
| [a-given-up-call-undoes-later-ones](bugs/a-given-up-call-undoes-later-ones.md) | fixed | `TestACallThatTheSiteGaveUpIsNotMade` | |
| [a-lapse-rewrites-history](bugs/a-lapse-rewrites-history.md) | fixed | `TestTheLapseOfAnEarlierPeerLeavesHistoryToTheLatest` | |
| [a-late-reload-after-a-restore-blames-seeders](bugs/a-late-reload-after-a-restore-blames-seeders.md) | fixed | `TestClaimsBlameNobodyUntilARestoredClusterHasMovedIn` | |
| [a-late-reply-to-transmission](bugs/a-late-reply-to-transmission.md) | fixed | `TestALateReplyToTransmissionCountsNothingTwice` | |
| [a-late-request-passes-for-a-further-run](bugs/a-late-request-passes-for-a-further-run.md) | shown to be impossible | `TestARequestUnderAnEndedRunsPeerIDAddsNoRun` | `ATiersStartThatOutlastsTheRunCountsItTwice`, `AStoppedThatOutlastsAFailoverCountsTwice` |
| [a-late-stopped-is-offered-again](bugs/a-late-stopped-is-offered-again.md) | fixed | `TestRareHistoriesWithTrackerIDs` | |
| [a-lone-node-forgets-a-new-token](bugs/a-lone-node-forgets-a-new-token.md) | fixed | `TestANodeThatStartsAloneKnowsTheNewestMetricsToken` | |
| [a-longer-interval-strands-held-bytes](bugs/a-longer-interval-strands-held-bytes.md) | fixed | `TestALongerIntervalStrandsNoHeldBytes` | |
| [a-lost-reply-to-a-repeated-counter](bugs/a-lost-reply-to-a-repeated-counter.md) | fixed | `TestALostReplyToARepeatedCounterCountsItOnce` | |
| [a-lost-snatch-without-bytes-is-written-twice](bugs/a-lost-snatch-without-bytes-is-written-twice.md) | not reached | `TestASnatchWithoutBytesThatARestoreLosesIsWrittenOnce` | `ASecondSnatchAfterARestoreIsLeftOut` |
| [a-move-skips-lapsed-peers](bugs/a-move-skips-lapsed-peers.md) | fixed | `TestAPeerThatHadLapsedAtTheMoveCountsOnFromItsRow` | |
| [a-moved-node-never-catches-up](bugs/a-moved-node-never-catches-up.md) | fixed | `TestAStreamReachesANodeThatNamesItsOldAddress` | |
| [a-narrow-leader-keeps-its-storm](bugs/a-narrow-leader-keeps-its-storm.md) | tried and failed | `TestANarrowLeaderGivesWayWhileTheFrontEndsShed` | `ANarrowLeaderKeepsItsStormAfterAnotherLinkWasFull` |
| [a-pause-beside-a-choked-node-withdraws-a-sound-one](bugs/a-pause-beside-a-choked-node-withdraws-a-sound-one.md) | tried and failed | `TestPausesBesideAChokedNodeLeaveTheOthersInService` | `ALongPauseBesideAChokedNodeWithdrawsTheThird` |
| [a-paused-download-is-charged-across-a-restore](bugs/a-paused-download-is-charged-across-a-restore.md) | tried and failed | `TestAPausedDownloadKeepsTheBackupsFreeleechOnlyAcrossTheRestore` | `AnAddedURLTakesTheBackupsFreeleechFromTheFirst` |
| [a-pin-stops-housekeeping](bugs/a-pin-stops-housekeeping.md) | fixed | `TestWindowsThatCannotBeKeptYetStopNoOtherHousekeeping` | |
| [a-port-that-was-shut-once-prevents-conviction](bugs/a-port-that-was-shut-once-prevents-conviction.md) | tried and failed | `TestTheFirstDialledTrialForgetsTheHostsThatWereShown` | `APortThatIsShutBetweenTrialsCanPreventConviction` |
| [a-proxy-that-changes-host-loses-bytes](bugs/a-proxy-that-changes-host-loses-bytes.md) | shown to be impossible | | `AProxyThatChangesHostAndDropsIDsLosesBytes` |
| [a-quick-restore-loses-transmissions-bytes](bugs/a-quick-restore-loses-transmissions-bytes.md) | fixed | `TestTrackerIDsCarryWhatALostClusterHeardHoweverSoonTheRestore` | |
| [a-record-pays-for-lies-in-outages](bugs/a-record-pays-for-lies-in-outages.md) | tried and failed | `TestARecordEarnsNoAllowanceAcrossAnOutage` | `CheatsArePaid/outage` |
| [a-refused-request-counts-a-run-twice](bugs/a-refused-request-counts-a-run-twice.md) | fixed | `TestTrackerIDsTellHistoriesApart` | |
| [a-refused-stopped-loses-the-next-run](bugs/a-refused-stopped-loses-the-next-run.md) | fixed | `TestRefusalsCostAnEchoingClientNoBytes` | |
| [a-release-across-site-ids](bugs/a-release-across-site-ids.md) | fixed | `TestAReleaseIsDividedAsItsVerdictWas` | |
| [a-renewal-lacks-its-second-intermediate](bugs/a-renewal-lacks-its-second-intermediate.md) | fixed | `TestARenewalNeedsItsWholeChain` | |
| [a-renewal-with-a-short-key](bugs/a-renewal-with-a-short-key.md) | fixed | `TestARenewalNeedsItsWholeChain` | |
| [a-replayed-start-revives-an-old-key](bugs/a-replayed-start-revives-an-old-key.md) | fixed | `TestAReplayedStartRevivesNoOldKey` | |
| [a-report-goes-to-the-wrong-stay](bugs/a-report-goes-to-the-wrong-stay.md) | tried and failed | `TestNoClaimIsSealedAsCompleteWhileAReportOnItIsMissing` | `TwoStaysOfAWrongClockCanSwapTheirGaps`, `AClockThatIsSetForwardHidesALostFirstReport` |
| [a-restore-after-the-bridges-upgrade-repeats-snatches](bugs/a-restore-after-the-bridges-upgrade-repeats-snatches.md) | fixed | `TestARestoreSoonAfterTheBridgesUpgradeRepeatsNoSnatch` | |
| [a-restore-before-the-bridges-upgrade-drops-snatches](bugs/a-restore-before-the-bridges-upgrade-drops-snatches.md) | fixed | `TestASnatchBetweenARestoreAndTheBridgesUpgradeIsWritten` | |
| [a-restore-doubles-seed-time](bugs/a-restore-doubles-seed-time.md) | fixed | `TestSeedingTimeThatARestoreLostIsNotWrittenTwice` | |
| [a-restore-forgets-full-multipliers](bugs/a-restore-forgets-full-multipliers.md) | fixed | `TestADownloadAcrossARestoreIsChargedByTheLowerOfTheBackupsRuleAndTodays` | |
| [a-restore-freezes-snatch-counts](bugs/a-restore-freezes-snatch-counts.md) | fixed | `TestSnatchesAfterARestoreAddToThoseThatItLacks` | |
| [a-restore-is-known-to-one-bridge](bugs/a-restore-is-known-to-one-bridge.md) | fixed | `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout` | |
| [a-restore-leaves-pending-behind](bugs/a-restore-leaves-pending-behind.md) | fixed | `TestARestoreLeavesNothingPendingThatItLacks` | |
| [a-resume-after-a-failed-request-loses-bytes](bugs/a-resume-after-a-failed-request-loses-bytes.md) | tried and failed | `TestTrackerIDsTellHistoriesApart` | `AResumeWhoseRequestsFailLosesBytes`, `AResumeAtABackupURLSoonAfterAStartLosesBytes` |
| [a-resume-looks-like-a-second-url-after-a-restore](bugs/a-resume-looks-like-a-second-url-after-a-restore.md) | shown to be impossible | | `TransmissionsResumeLooksLikeASecondURLAfterARestore` |
| [a-resume-that-only-a-backup-url-hears](bugs/a-resume-that-only-a-backup-url-hears.md) | fixed | `TestLibtorrentResumesAtABackupURLAndReturnsToItsFirst` | Its rule caused `ACopiedStartAtAnotherNameAndAReconnectCountARunTwice`. |
| [a-retried-stopped-at-a-backup-url](bugs/a-retried-stopped-at-a-backup-url.md) | fixed | `TestARetriedStoppedAtABackupURLCountsOnce` | |
| [a-ring-without-data-is-not-suspected](bugs/a-ring-without-data-is-not-suspected.md) | tried and failed | | `ARingWithoutDataIsNotSuspected` |
| [a-row-without-counters-is-a-base](bugs/a-row-without-counters-is-a-base.md) | fixed | `TestARowOfOcelotWithoutCountersIsNoBase` | |
| [a-run-whose-starts-are-all-refused](bugs/a-run-whose-starts-are-all-refused.md) | not reached | | `ARunWhoseStartsAreAllRefusedCanBeLost` |
| [a-second-client-drops-seed-time](bugs/a-second-client-drops-seed-time.md) | fixed | `TestSeedingTimeIsReportedForAllOfAMembersClientsAtOnce` | |
| [a-second-tier-passes-for-a-backup-url](bugs/a-second-tier-passes-for-a-backup-url.md) | fixed | `TestASecondTierIsNoBackupURLAfterTheSwitchOfLevel` | |
| [a-second-up-deletes-the-description](bugs/a-second-up-deletes-the-description.md) | fixed | `TestAStartThatFailsLeavesARunningClusterItsDescription` | |
| [a-second-urls-retried-start-counts-a-run-twice](bugs/a-second-urls-retried-start-counts-a-run-twice.md) | tried and failed | | `ASecondURLsRetriedStartCountsARunTwice` |
| [a-shorter-interval-silences-witnesses](bugs/a-shorter-interval-silences-witnesses.md) | fixed | `TestASessionFollowsAShorterInterval` | |
| [a-silent-leecher-makes-its-seeder-suspect](bugs/a-silent-leecher-makes-its-seeder-suspect.md) | fixed | `TestALeecherThatGoesOnInSilenceMakesNoEstablishedSeederSuspect` | One suspect of the tester's script was not traced. |
| [a-hangup-leaves-a-backups-file](bugs/a-hangup-leaves-a-backups-file.md) | fixed | `TestAHangupEndsABackupAndLeavesNoFile` | |
| [a-second-pause-hides-the-first](bugs/a-second-pause-hides-the-first.md) | fixed | `TestAConnectionThatWaitsToBeAcceptedIsDelayed` | |
| [a-slow-close-ends-a-damaged-node](bugs/a-slow-close-ends-a-damaged-node.md) | fixed | `TestANodeThatIsSlowToCloseItsDamagedArchiveGoesOn` | |
| [a-slow-join-moves-a-gap](bugs/a-slow-join-moves-a-gap.md) | shown to be impossible | `TestASlowJoinMovesNoGapOfAClockThatIsSeenToBeAhead` | `ASlowJoinMovesTheGapOfAClockThatIsAhead` |
| [a-slow-tier-after-an-edit-counts-twice](bugs/a-slow-tier-after-an-edit-counts-twice.md) | fixed | `TestASlowTiersStoppedAfterAnEditCountsOnce` | |
| [a-slow-tier-after-an-edit-loses-a-run](bugs/a-slow-tier-after-an-edit-loses-a-run.md) | fixed | `TestASlowTiersStoppedAfterAnEditCountsOnce` | |
| [a-slow-tiers-start-at-the-switch-counts-twice](bugs/a-slow-tiers-start-at-the-switch-counts-twice.md) | tried and failed | | `ASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice` |
| [a-starting-bridge-grants-spent-tokens](bugs/a-starting-bridge-grants-spent-tokens.md) | fixed | `TestATokenThatIsSpentWhileNoBridgeRunsIsNotGrantedAgain` | |
| [a-starved-storm-holds-honest-upload](bugs/a-starved-storm-holds-honest-upload.md) | shown to be impossible | | `UnseenLeechersMakeAnHonestSeederSuspect` |
| [a-stopped-from-an-added-tier-counts-twice](bugs/a-stopped-from-an-added-tier-counts-twice.md) | tried and failed | `TestStoppedsThatComeLateOrFromAnAddedTierCountOnce` | `AStoppedThatOutlastsAFailoverCountsTwice`, `AnEditedURLWhoseStartFailsLosesBytes`, `AShortRunAfterARemovedTierLosesBytesAtABackupURL`, `ABackupURLWithAnOldTrackerIDLosesBytes` |
| [a-stopped-passes-for-the-one-before](bugs/a-stopped-passes-for-the-one-before.md) | shown to be impossible | `TestAStoppedThatHasLostItsIDIsNoCopyOfOneThatHadIt` | `AStoppedAfterAChangeOfURLsCanPassForTheOneBefore` |
| [a-storms-choked-leader-is-found-late](bugs/a-storms-choked-leader-is-found-late.md) | tried and failed | | `AStormsChokedLeaderIsFoundLate` |
| [a-token-before-the-backups-lease](bugs/a-token-before-the-backups-lease.md) | fixed | `TestATokenThatIsGrantedJustAfterTheEarlierDirectoryIsKept` | |
| [a-token-spent-during-a-backup](bugs/a-token-spent-during-a-backup.md) | shown to be impossible | `TestADownloadThatSpendsItsTokenDuringABackupStaysFree` | `ATokenThatNoCopyOfTheDirectoryHasIsLost` |
| [a-torrent-that-is-added-again-loses-bytes](bugs/a-torrent-that-is-added-again-loses-bytes.md) | tried and failed | `TestARunThatFollowsARemovalAtOnceIsCounted` | `AFailureSoonAfterAddingATorrentAgainLosesBytes`, `FailuresAroundAddingATorrentAgainCountTooMuch` |
| [a-trial-ends-before-the-witness-polls](bugs/a-trial-ends-before-the-witness-polls.md) | fixed | `TestATrialThatEndsBeforeTheWitnessPollsIsNotHeldAgainstIt` | |
| [abandoned-form-lands](bugs/abandoned-form-lands.md) | fixed | `TestAFormIsDroppedOnceItsBrowserHasLeft` | |
| [abandoned-write-lands](bugs/abandoned-write-lands.md) | fixed | `TestAWriteWithoutAKeyIsDroppedOnceItsClientHasLeft` | |
| [access-log-holds-every-file](bugs/access-log-holds-every-file.md) | fixed | `TestALogIsNotReadBeforeItsTurn` | |
| [access-log-misses-caddys-addresses](bugs/access-log-misses-caddys-addresses.md) | fixed | `TestEveryFormOfALineGivesTheSameAnnounce` | |
| [access-log-restamps-buffered-lines](bugs/access-log-restamps-buffered-lines.md) | fixed | `TestTheLinesOfBufferedWorkersAreSortedByTime` | |
| [an-edit-after-an-announce-loses-a-run](bugs/an-edit-after-an-announce-loses-a-run.md) | shown to be impossible | `TestRecordedClientsAreCountedExactly` | `EditingTransmissionsURLsSoonAfterAStartLosesBytes`, `RemovingTransmissionsFirstURLLosesBytes` |
| [an-edit-after-equal-runs-loses-bytes](bugs/an-edit-after-equal-runs-loses-bytes.md) | fixed | `TestAnEditAfterARunWithAnEarlierOnesTotalsLosesNothing` | |
| [an-election-outlasts-the-grace](bugs/an-election-outlasts-the-grace.md) | tried and failed | `TestAnAnnounceIsHeldThroughAnElectionThatOutlastsTheGrace` | `TheSecondOfTwoOverdueAnnouncesIsRefused` |
| [an-empty-prefix-in-gazelles-list](bugs/an-empty-prefix-in-gazelles-list.md) | fixed | `TestAnEmptyPrefixInGazellesClientListAdmitsEveryClient` | |
| [an-idle-backup-url-loses-a-run](bugs/an-idle-backup-url-loses-a-run.md) | tried and failed | `TestABackupURLThatIsFirstHeardInAnIdleRunIsFollowed` | `ABackupURLThatMayBeASecondTierLosesBytes` |
| [an-idle-resume-after-an-old-backup](bugs/an-idle-resume-after-an-old-backup.md) | fixed | `TestAClientThatResumedAfterABackupWithoutIDsKeepsItsLaterUpload` | For a deaf client it is K3. |
| [an-idle-tls-client-looks-late](bugs/an-idle-tls-client-looks-late.md) | not reached | | `AnIdleTLSClientThatHangsUpLooksLate` |
| [an-inflater-passes-for-the-only-first-seeder](bugs/an-inflater-passes-for-the-only-first-seeder.md) | tried and failed | | `AnInflaterCanPassForTheOnlyFirstSeeder` |
| [an-inflater-that-announces-first](bugs/an-inflater-that-announces-first.md) | fixed | `TestAnInflaterGainsNothingByAnnouncingFirst` | |
| [an-invitation-comes-from-a-machine-that-is-shunned](bugs/an-invitation-comes-from-a-machine-that-is-shunned.md) | tried and failed | `TestAMemberThatCannotBeDialledIsShownEachHostBeforeAnyTwice`, `TestClientsBehindAProxyAreSeenToServe` | `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker/Transmission3` |
| [an-old-backup-is-served-by-old-rules](bugs/an-old-backup-is-served-by-old-rules.md) | fixed | `TestAResumeAfterABackupOfAnyLevelCounts` | |
| [an-old-witness-is-not-outdated](bugs/an-old-witness-is-not-outdated.md) | fixed | `TestAProcessFromBeforeToursIsOutdatedAndYieldsOnlyToItsSuccessor` | |
| [an-outage-opens-a-run](bugs/an-outage-opens-a-run.md) | shown to be impossible | `TestARefusedRequestThatComesAgainAfterAnOutageOpensNoRun` | `ARepeatAfterARestoreOpensARun` |
| [an-overtaken-stopped-counts-a-run-twice](bugs/an-overtaken-stopped-counts-a-run-twice.md) | tried and failed | `TestAnOvertakenStoppedIsNoWholeRun` | `AnAnnounceThatALaterRunOvertakesCanCountTooMuch` |
| [an-own-download-backs-a-claim-at-the-switch](bugs/an-own-download-backs-a-claim-at-the-switch.md) | fixed | `TestTheSwitchFromLevel1KnowsWhoseDownloadsAreLeft` | |
| [an-unparsed-forwarded-address-refuses-all](bugs/an-unparsed-forwarded-address-refuses-all.md) | fixed | `TestOnlyTrustedProxiesNameTheClient` | |
| [anyone-fills-an-audits-take](bugs/anyone-fills-an-audits-take.md) | fixed | `TestAnAuditOfOneMemberTakesNoCallFromElsewhere` | |
| [aria2-at-a-new-address-loses-bytes](bugs/aria2-at-a-new-address-loses-bytes.md) | tried and failed | `TestAria2ResumesAtANewAddress` | `Aria2WhoseStoppedFailsLosesARunAtANewAddress` |
| [arrears-close-a-reporting-session](bugs/arrears-close-a-reporting-session.md) | fixed | `TestArrearsCloseNoOtherSessionOfTheHost` | |
| [backtest-misses-the-witnesses-absence](bugs/backtest-misses-the-witnesses-absence.md) | fixed | `TestBacktestOfAnAuditedTraceEndsWhereTheLoopDid` | |
| [batch-expires-early](bugs/batch-expires-early.md) | fixed | `TestAnAnnounceIsHeldThroughAnElectionThatOutlastsTheGrace` | |
| [changing-clock-moves-a-gap](bugs/changing-clock-moves-a-gap.md) | fixed | `TestAGapIsWidenedByTheClockErrorBesideIt` | |
| [cheats-that-cannot-be-dialled-are-paid](bugs/cheats-that-cannot-be-dialled-are-paid.md) | tried and failed | | `CheatsThatCannotBeDialledArePaid` |
| [claim-across-unrecorded-time](bugs/claim-across-unrecorded-time.md) | shown to be impossible | `TestAClaimAcrossAnOutageIsHeldAndBlamesNobody` | `UploadWhoseDownloadWasLostStaysHeld` |
| [claim-dated-after-its-bytes](bugs/claim-dated-after-its-bytes.md) | fixed | `TestAClaimSpansTheTimeInWhichItsBytesMoved` | |
| [client-list-edits-at-once](bugs/client-list-edits-at-once.md) | fixed | `TestEditsOfGazellesClientListAtOnceAllCount` | |
| [client-list-with-line-breaks](bugs/client-list-with-line-breaks.md) | fixed | `TestAListThatIsNotSeparatedByCommasIsRefused` | |
| [config-commands-fail-after-a-bad-renewal](bugs/config-commands-fail-after-a-bad-renewal.md) | fixed | `TestCommandsWithAConfigOutlastABadRenewal` | |
| [copies-and-refusals-mislead-the-chain](bugs/copies-and-refusals-mislead-the-chain.md) | fixed | `TestRecordedClientsAreCountedExactly` | |
| [counting-fixes-broke-three-histories](bugs/counting-fixes-broke-three-histories.md) | shown to be impossible | `TestAnOutageDoesNotConfuseTiers` | `RegularReplaysOfAStragglerCountARunTwice` |
| [crossed runs with ids](campaign-failures.md) | tried and failed | | `CrossedRunsWithTrackerIDsCanCountTooMuch` |
| [crossed runs without ids](campaign-failures.md) | tried and failed | | `TransmissionsCrossedRunsCanCountTooMuch` |
| [decision-fails-midway](bugs/decision-fails-midway.md) | fixed | `TestADecisionThatFailsMidwaySaysWhatWasDone` | |
| [decoy-that-claims-a-byte](bugs/decoy-that-claims-a-byte.md) | shown to be impossible | `TestADecoyThatClaimsUploadKeepsNoTriplerFromItsBets` | `ACheatThatSplitsItsClaimsPassesEveryTrial`, `ACheatThatKeepsAnnouncingEndsEveryTrial` |
| [delayed-page-said-caught-up](bugs/delayed-page-said-caught-up.md) | fixed | `TestTheFeedGoesOnWithoutOneShardAndSkipsNothing` | |
| [deleted-hybrid-counts-twice](bugs/deleted-hybrid-counts-twice.md) | tried and failed | `TestAHybridsLastReportsCountUnderTheHashThatWasDeletedLast`, `TestASecondHashThatIsServedAgainRecountsNothing` | `AHybridThatIsServedByItsSecondHashLosesTheFirstsLastReports` |
| [disturbed-trials-hide-a-storms-inflaters](bugs/disturbed-trials-hide-a-storms-inflaters.md) | fixed | `TestAnExcessOfFarLessThanABlockLowersTheBeliefAndMakesNoSuspect` | |
| [disturbed-trials-pass-for-a-steady-multiple](bugs/disturbed-trials-pass-for-a-steady-multiple.md) | fixed | `TestAnExcessBesideOtherLeechersIsNoSteadyMultiple` | |
| [epoch-changes-with-a-late-founder](bugs/epoch-changes-with-a-late-founder.md) | breaks no promise | `TestAFounderThatStartsLateKeepsTheEpoch` | A reader may be told `restored` once more, and is then only sent the totals again. |
| [equal-runs-after-a-recheck](bugs/equal-runs-after-a-recheck.md) | fixed | `TestRunsOfStockClients` | |
| [exact-books-held-for-timing](bugs/exact-books-held-for-timing.md) | fixed | `TestSeedersThatNoWitnessHasMetArePaidAtOnceWhereTheBooksAreExact` | |
| [expiry-never-comes-on-distant-sites](bugs/expiry-never-comes-on-distant-sites.md) | fixed | `TestHeldBytesExpireWithManyDistantTorrentShards` | |
| [expiry-runs-in-an-outage](bugs/expiry-runs-in-an-outage.md) | fixed | `TestHeldBytesDoNotExpireDuringAnOutage` | |
| [expiry-runs-while-the-directory-is-down](bugs/expiry-runs-while-the-directory-is-down.md) | fixed | `TestHeldBytesDoNotExpireWhileTheDirectoryRefusesAnnounces` | |
| [export-says-withheld-after-release](bugs/export-says-withheld-after-release.md) | fixed | `TestAnExportSaysWhatBecameOfEachClaim` | |
| [failed-backup-moves-the-metric](bugs/failed-backup-moves-the-metric.md) | fixed | `TestOnlyAStoredBackupMovesTheMetric` | |
| [failover-loses-a-run](bugs/failover-loses-a-run.md) | tried and failed | `TestGeneratedHistoriesOfTiersWithTrackerIDs` | `ABackupURLThatMayBeASecondTierLosesBytes`, `FailoversUnderOneNameCanLoseARun` |
| [faker-gets-a-late-seeders-copy](bugs/faker-gets-a-late-seeders-copy.md) | shown to be impossible | `TestAFakerDoesNotGetTheCopyOfASeederThatReportsLate` | `AFakerWhoseClaimFitsTakesALateSeedersCopy` |
| [fakers-hold-a-small-storm](bugs/fakers-hold-a-small-storm.md) | shown to be impossible | `TestFakersHoldNoHonestUploadInASmallStorm` | `FakeSeedersHoldHonestUploadInASmallStormWithFewAudits` |
| [findings-overtake-the-policy](bugs/findings-overtake-the-policy.md) | fixed | `TestABacklogDoesNotOvertakeThePolicy` | |
| [founders-disturb-each-others-trials](bugs/founders-disturb-each-others-trials.md) | tried and failed | `TestAFounderThatLeechesDisturbsTheTrialsOfFoundersThatClaimABlock` | `AFoundersPartOfABlockPassesForInflation` |
| [gazelle-grants-a-spent-token-again](bugs/gazelle-grants-a-spent-token-again.md) | fixed | `TestATokenThatASecondDownloadSpendsEndsOnTheSite` | |
| [gazelle-stores-protected-addresses](bugs/gazelle-stores-protected-addresses.md) | fixed | `TestGazellesProtectedMembersLeaveNoAddressOnTheSite` | |
| [gazelles-calls-scan-all-members](bugs/gazelles-calls-scan-all-members.md) | fixed | `TestACallScansNoTableOfMembers` | |
| [half-closed-read-over-tls](bugs/half-closed-read-over-tls.md) | fixed | `TestAReadStopsWhenItsClientLeavesAndNotWhenItHalfCloses` | |
| [import-starts-a-storm](bugs/import-starts-a-storm.md) | fixed | `TestTheOrderOfAnImportsLinesMakesNoStorm` | |
| [import-stops-or-skips-in-folders](bugs/import-stops-or-skips-in-folders.md) | fixed | `TestAFolderIsFollowedThroughLinksAndPastWhatCannotBeRead` | |
| [imported-peer-resumes-at-once](bugs/imported-peer-resumes-at-once.md) | fixed | `TestAnImportedPeerMayResumeAtOnce` | |
| [imported-transmission-has-no-key](bugs/imported-transmission-has-no-key.md) | fixed | `TestAnImportedTransmissionsStoppedCountsUnderItsNextId` | |
| [invisible-characters-in-flags](bugs/invisible-characters-in-flags.md) | fixed | `TestBadSettingsCreateNothing` | |
| [last-frame-passes-for-torn](bugs/last-frame-passes-for-torn.md) | fixed | `TestWideDamageToTheEndOfTheLogIsReported` | |
| [late-report-across-a-window](bugs/late-report-across-a-window.md) | fixed | `TestALateReportGoesToTheWindowInWhichItBegins` | |
| [late-start-hides-a-gap](bugs/late-start-hides-a-gap.md) | shown to be impossible | `TestALateCopyOfAStartDoesNotShortenTheNextClaim` | `ALateCopyOfAnIdleAnnounceHidesAGap` |
| [late-tour-report-and-old-gap](bugs/late-tour-report-and-old-gap.md) | fixed | `TestAToursLateReportCountsForItsMembers` | |
| [libtorrent-returns-to-a-url-that-missed-a-pause](bugs/libtorrent-returns-to-a-url-that-missed-a-pause.md) | tried and failed | `TestLibtorrentReturnsToItsFirstURLBesideAnAnnounceToItsBackup` | `LibtorrentsURLThatMissedAPauseCanLoseBytes` |
| [libtorrent-with-two-addresses-loses-a-run](bugs/libtorrent-with-two-addresses-loses-a-run.md) | tried and failed | `TestLibtorrentWithTwoAddressesResumesAfterAFailedRequest` | `LibtorrentWithTwoAddressesLosesBytesWithoutReplies` |
| [limit-forgets-earlier-convictions](bugs/limit-forgets-earlier-convictions.md) | fixed | `TestConvictionsFromBeforeTheSwitchCountTowardsTheLimit` | |
| [logged-time-moves-a-gap](bugs/logged-time-moves-a-gap.md) | fixed | `TestAGapTouchesTheClaimThatBeganInItWhileLoggedTimeStood` | |
| [members-behind-a-proxy-are-never-seen-to-serve](bugs/members-behind-a-proxy-are-never-seen-to-serve.md) | tried and failed | `TestMembersAtOneEndpointProveTheirDownloadsByCalling`, `TestClientsBehindAProxyAreSeenToServe` | `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker`, `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker/Transmission3` |
| [members-share-a-quota](bugs/members-share-a-quota.md) | fixed | `TestOneMemberCannotUseUpAnothersQuota` | |
| [mending-waits-for-a-lagging-replica](bugs/mending-waits-for-a-lagging-replica.md) | fixed | `TestAReplicaThatIsBehindIsNoPromptSourceOfHistory` | |
| [missing-file-cannot-be-put-back](bugs/missing-file-cannot-be-put-back.md) | fixed | `TestAFileThatABackupLackedIsStoredAgain` | |
| [moved-nodes-lose-each-other](bugs/moved-nodes-lose-each-other.md) | fixed | `TestNodesThatHaveMovedFindEachOtherAfterAPowerCut` | |
| [moving-client-loses-bytes](bugs/moving-client-loses-bytes.md) | fixed | `TestOneClientThatMovesLosesNoByte` | |
| [negative-slots-lock-a-group-out](bugs/negative-slots-lock-a-group-out.md) | fixed | `TestANegativeLimitOnSlotsIsNoLimit` | |
| [node-left-from-earlier-restore](bugs/node-left-from-earlier-restore.md) | fixed | `TestANodeThatIsLeftFromAnEarlierRestoreIsRefused` | |
| [notes-of-two-peer-ids-collide](bugs/notes-of-two-peer-ids-collide.md) | fixed | `TestNotesOfTwoPeerIDsDoNotCollidePastTheQuota` | Keys of 47 bits still collide in one of three million histories of 10,000 notes. |
| [old-and-new-bridge-count-snatches-twice](bugs/old-and-new-bridge-count-snatches-twice.md) | fixed | `TestTheBridgesFirstTablesAreBroughtUpToDate` | |
| [old-backup-expires-held-bytes](bugs/old-backup-expires-held-bytes.md) | fixed | `TestTimeBeforeTheSwitchToLevel3ExpiresNothingAfterIt` | |
| [one-block-takes-a-sleepers-download](bugs/one-block-takes-a-sleepers-download.md) | fixed | `TestALaterDownloadBacksNoEarlierClaim` | |
| [one-probe-makes-a-member-suspect](bugs/one-probe-makes-a-member-suspect.md) | fixed | `TestOneHostsAuditsMakeNoMemberSuspectThatIsSparedWithoutThem` | |
| [outage-of-witnesses-pays-fakers](bugs/outage-of-witnesses-pays-fakers.md) | fixed | `TestAnOutageOfTheWitnessesPaysNoClaimThatWaitsForAPiece` | |
| [pending-conviction-loses-its-inputs](bugs/pending-conviction-loses-its-inputs.md) | shown to be impossible | `TestTheAuditsBehindAPendingConvictionAreKept` | `AuditsBelowTheBarExpire` |
| [planner-keeps-the-founding-interval](bugs/planner-keeps-the-founding-interval.md) | fixed | `TestAWorkerFollowsAChangeOfItsPeriod` | |
| [planted-bug-missed-its-aim](bugs/planted-bug-missed-its-aim.md) | fixed | `TestPlantedBugsAreCaught` | |
| [probes-break-the-neighbours-bound](bugs/probes-break-the-neighbours-bound.md) | fixed | `TestWhatAuditsTakeBreaksNoBound` | |
| [quiet-shard-reports-a-gap](bugs/quiet-shard-reports-a-gap.md) | fixed | `TestAReaderOfAQuietShardHasNoGap` | |
| [readers-spin-on-delayed-pages](bugs/readers-spin-on-delayed-pages.md) | fixed | `TestTheFeedGoesOnWithoutOneShardAndSkipsNothing` | |
| [ready-before-the-totals](bugs/ready-before-the-totals.md) | tried and failed | | `NodesAreReadyBeforeTheTotalsHaveCaughtUp` |
| [reboot-beside-a-full-disk](bugs/reboot-beside-a-full-disk.md) | breaks no promise | `TestARebootBesideAFullDiskKeepsService` | The shard waits if only the full disk has entries that may be acknowledged, which keeps them. |
| [refusals-around-adding-a-torrent-again](bugs/refusals-around-adding-a-torrent-again.md) | not reached | | `ARefusedStoppedAfterAddingATorrentAgainCountsTooMuch`, `AddingATorrentAgainWhileRefusedCanLoseTheNextRun` |
| [refusals-lose-their-reason](bugs/refusals-lose-their-reason.md) | fixed | `TestEveryAttemptAtARefusedStepIsToldWhy` | |
| [refused-announces-are-activity](bugs/refused-announces-are-activity.md) | fixed | `TestAChangeSaysThatItsPeerIsRefused` | |
| [refused-rows-outlast-a-turn](bugs/refused-rows-outlast-a-turn.md) | fixed | `TestTheSearchForRefusedRowsMayTakeLongerThanATurn` | |
| [release-beside-an-excused-claim](bugs/release-beside-an-excused-claim.md) | fixed | `TestAReleaseBesideANewExcusedClaimIsNotLost` | |
| [remove-drops-unseen-replicas](bugs/remove-drops-unseen-replicas.md) | fixed | `TestASilentNodeIsNotSaidToHoldNothingOfAShardThatNobodyKnows` | |
| [reordered-reports-move-a-gap](bugs/reordered-reports-move-a-gap.md) | fixed | `TestAReportThatOvertakesSaysNothingOfTheClockBeforeIt` | |
| [repeat-undoes-rename-in-upgrade](bugs/repeat-undoes-rename-in-upgrade.md) | fixed | `TestAtLevel2ARepeatCompletesARenameAndUndoesNone` | |
| [replays at several addresses](bugs/libtorrent-with-two-addresses-loses-a-run.md) | tried and failed | `TestReplaysCostLibtorrentWithSeveralAddressesNothing` | `ReplaysCanCostAClientWithSeveralAddressesBytes` |
| [restore-charges-before-the-rules](bugs/restore-charges-before-the-rules.md) | tried and failed | `TestADownloadAcrossARestoreWaitsForTheSitesRules` | `ADownloadUnderALostRuleIsCharged` |
| [restore-invents-seeding-time](bugs/restore-invents-seeding-time.md) | fixed | `TestASeederThatStartsAfterARestoreEarnsNothingForTheLostTime` | |
| [restore-refuses-a-second-upload](bugs/restore-refuses-a-second-upload.md) | fixed | `TestARestoredClusterCallsNothingUnknownUntilTheSiteHasCaughtUp` | |
| [revive-skips-null](bugs/revive-skips-null.md) | fixed | `TestReviveWithLinesRevivesOnlyWhatTheyList` | |
| [revive-with-lines-revives-all](bugs/revive-with-lines-revives-all.md) | fixed | `TestReviveWithLinesRevivesOnlyWhatTheyList` | |
| [revocation-in-outage-unlogged](bugs/revocation-in-outage-unlogged.md) | fixed | `TestStaffAndAutomaticBansGoOnWithoutOneShard` | |
| [rtorrents-start-overtakes-its-stopped](bugs/rtorrents-start-overtakes-its-stopped.md) | fixed | `TestRTorrentsStartThatOvertakesItsStoppedLosesNothing` | |
| [salvage-drops-decisions-in-silence](bugs/salvage-drops-decisions-in-silence.md) | fixed | `TestSalvageNamesMembersWhoseDecisionsAreLost` | `salvage` names the lost decisions, and cannot recover them. |
| [salvage-names-no-shard](bugs/salvage-names-no-shard.md) | tried and failed | `TestSalvageNamesATorrentShardThatIsFarBehind` | `SalvageLeavesOutWhatOnlyAMemberShardHolds` |
| [salvage-names-quiet-shards](bugs/salvage-names-quiet-shards.md) | fixed | `TestSalvageNamesAQuietMemberShardOnlyIfBalancesWereImportedSince` | Below level 3 a shard that has been quiet since an import of balances is still named. |
| [salvage-takes-an-old-directory](bugs/salvage-takes-an-old-directory.md) | fixed | `TestSalvageGivesAnOldDirectoryTheShardsPolicyAndNamesIt` | |
| [second-download-misreads-its-tokens-end](bugs/second-download-misreads-its-tokens-end.md) | fixed | `TestATokenEndsWithTheDownloadOfAPeerThatHasSnatchedBefore` | |
| [seed-time-deadlocks-writes-to-history](bugs/seed-time-deadlocks-writes-to-history.md) | fixed | `TestAWriteOfTheSiteToHistoryInTheMiddleOfAPageIsNoDeadlock` | |
| [seed-time-is-lost-while-no-bridge-runs](bugs/seed-time-is-lost-while-no-bridge-runs.md) | fixed | `TestSeedTimeWhileNoBridgeRanIsWritten` | |
| [shared-pauses-keep-a-node-out-of-service](bugs/shared-pauses-keep-a-node-out-of-service.md) | fixed | `TestSharedPausesDoNotProlongAWithdrawal` | |
| [simulated-witness-insists-on-a-refused-stay](bugs/simulated-witness-insists-on-a-refused-stay.md) | fixed | `TestAWitnessThatKeepsOwingReportsIsRefused` | |
| [sleeping-seeder](bugs/sleeping-seeder.md) | fixed | `TestBytesThatAreKnownLateAreStillPaid` | |
| [slow-clock-outlasts-arrears](bugs/slow-clock-outlasts-arrears.md) | fixed | `TestASlowClockDoesNotOutlastItsArrears` | |
| [small-clusters-are-fully-replicated](bugs/small-clusters-are-fully-replicated.md) | fixed | `TestAClusterOfOneOrTwoSaysThatItCannotLoseANode` | |
| [small-honest-seeders-held-for-timing](bugs/small-honest-seeders-held-for-timing.md) | fixed | `TestASmallSeederThatNoWitnessHasMetIsPaidWhereTheBooksAreExact` | |
| [snatch-overtakes-its-own-bytes](bugs/snatch-overtakes-its-own-bytes.md) | not reached | `TestAStaleStartGetsNoOvertakenBytesCharged` | `ADeafClientsRepairRightAfterTheSnatchIsFree` |
| [status-calls-a-refused-founder-down](bugs/status-calls-a-refused-founder-down.md) | fixed | `TestANodeThatIsLeftFromAnEarlierRestoreIsRefused` | |
| [status-counts-a-replica-that-catches-up](bugs/status-counts-a-replica-that-catches-up.md) | fixed | `TestANodeCanBeLostOnlyOnceTheOthersHaveCaughtUp` | |
| [status-lists-removed-nodes](bugs/status-lists-removed-nodes.md) | fixed | `TestTheStatusLeavesOutARemovedNodeThatAnOldRosterLists` | |
| [stays-that-cannot-be-told-apart](bugs/stays-that-cannot-be-told-apart.md) | shown to be impossible | `TestAMissingNumberIsWaitedForThoughThePeriodsLeaveNoGap` | `ASecondStayUnderOnePeerIDIsWaitedFor` |
| [stock clients without ids](last-counting-attempts.md) | tried and failed | | `StockClientsWithoutTheirTrackerIDsLoseRuns` |
| [stragglers at the wrong head](placing-transmission.md) | tried and failed | | `TransmissionsStragglersCanFollowTheWrongHead` |
| [swarm-page-stops-at-200-in-silence](bugs/swarm-page-stops-at-200-in-silence.md) | fixed | `TestAStormsPagesAgreeWithTheAPI` | |
| [switch-convicts-owner](bugs/switch-convicts-owner.md) | fixed | `TestTheSwitchRaisesNoStatus` | |
| [switch-holds-a-storms-upload](bugs/switch-holds-a-storms-upload.md) | fixed | `TestTheSwitchToLevel3HoldsNoUploadOfAStormThatHadNoTours` | |
| [switch-leaves-withheld-bytes-unpaid](bugs/switch-leaves-withheld-bytes-unpaid.md) | fixed | `TestTheSwitchToLevel3RefersWhatANeighbourMayHaveWon` | |
| [tails-of-blocks-make-a-suspect](bugs/tails-of-blocks-make-a-suspect.md) | fixed | `TestAnExcessOfFarLessThanABlockLowersTheBeliefAndMakesNoSuspect` | Such trials still lower the belief, which can hold an honest member's bytes. |
| [takeover-closes-during-a-shards-outage](bugs/takeover-closes-during-a-shards-outage.md) | breaks no promise | `TestATakeoverKeepsTheClusterServingWhileAMemberShardIsAway` | A shard that goes away during the move prolongs it, and clients are promised "try again" until it ends. |
| [the-bridge-deadlocks-the-sites-writes](bugs/the-bridge-deadlocks-the-sites-writes.md) | breaks no promise | `TestAWriteOfTheSiteInTheMiddleOfAPageIsNoDeadlock` | A transaction that locks several rows in another order can still meet a deadlock, as beside any other writer. |
| [the-bridge-locks-torrents-before-members](bugs/the-bridge-locks-torrents-before-members.md) | fixed | `TestATransactionOfTheSiteOnAMemberAndThenATorrentIsNoDeadlock` | |
| [the-bridge-needs-undocumented-rights](bugs/the-bridge-needs-undocumented-rights.md) | fixed | `TestCreditIsPaidOnceAcrossARestore` | |
| [the-bridges-upgrade-drops-seed-time](bugs/the-bridges-upgrade-drops-seed-time.md) | fixed | `TestSeedTimeBeforeTheBridgesUpgradeIsKept` | |
| [the-bridges-upgrade-repeats-snatches](bugs/the-bridges-upgrade-repeats-snatches.md) | not reached | | `TheBridgesUpgradeCountsItsLastSnatchesTwice` |
| [the-feed-scores-a-window-for-each-page](bugs/the-feed-scores-a-window-for-each-page.md) | fixed | `TestAWindowUnderTwoSiteIDsIsReadOnce` | |
| [the-restores-steps-drop-a-freeleech](bugs/the-restores-steps-drop-a-freeleech.md) | fixed | `TestASecondUploadHasPlainRules` | |
| [the-sites-own-seed-time-is-overwritten](bugs/the-sites-own-seed-time-is-overwritten.md) | fixed | `TestSeedTimeWhileNoBridgeRanIsWritten` | |
| [the-way-and-the-hold-add-up](bugs/the-way-and-the-hold-add-up.md) | tried and failed | `TestAStragglerThatIsHeldThroughAnElectionCountsOnce` | `ARequestLaterThanTheGraceCountsTwice` |
| [thief-plants-an-endpoint](bugs/thief-plants-an-endpoint.md) | fixed | `TestATrialDialsNothingThatWasHeardUnderAnotherPasskey` | |
| [throttle-misses-a-full-link](bugs/throttle-misses-a-full-link.md) | tried and failed | `TestAQueueThatAStallLeftIsDrained` | `AFullBufferOfUnderThreeSecondsIsNotDrained` |
| [throttle-shuts-a-healthy-port](bugs/throttle-shuts-a-healthy-port.md) | fixed | `TestACutOffNodeWithFewNearClientsStaysOpen` | |
| [throttle-stays-shut-past-two-seconds](bugs/throttle-stays-shut-past-two-seconds.md) | shown to be impossible | `TestARouteOfSecondsCostsNoSYN` | `ARouteOfOverThreeSecondsLosesItsFirstClients` |
| [throttle-takes-a-route-for-a-queue](bugs/throttle-takes-a-route-for-a-queue.md) | tried and failed | `TestALongerRouteIsPutUpWithAfterAStallOrInASurge` | `ARouteOfOverThreeSecondsLosesItsFirstClients`, `JitterAfterAFalseAlarmInASurgeLosesClients` |
| [token-change-put-off](bugs/token-change-put-off.md) | fixed | `TestWhichOperatorsTokenANodeMayHonour` | |
| [token-outlives-a-second-download](bugs/token-outlives-a-second-download.md) | fixed | `TestATokenEndsWithTheDownloadOfAPeerThatHasSnatchedBefore` | |
| [tours-skip-ipv6](bugs/tours-skip-ipv6.md) | fixed | `TestAMemberIsShownATourInItsOwnAddressFamily` | |
| [transfers-misplace-later-credit](bugs/transfers-misplace-later-credit.md) | tried and failed | `TestSmallHoldsAreMergedBeforeLargeOnes` | `AwardedRunsAheadOfCreditedAfterAnAdvance` |
| [transmission-across-the-switch](bugs/transmission-across-the-switch.md) | tried and failed | `TestTransmissionsTiersCountOnceAcrossTheSwitchOfLevel` | `AFailoverSoonAfterTheSwitchOfLevelLosesBytes`, `AnUnknownTiersLateStoppedCountsARunTwice` |
| [two-changes-of-passkey-lose-a-run](bugs/two-changes-of-passkey-lose-a-run.md) | tried and failed | `TestARunBetweenTwoChangesOfPasskeyIsCounted` | `ASecondChangeOfPasskeyCanLoseARun` |
| [two-tests-of-unconnectable-clients-fail-now-and-then](bugs/two-tests-of-unconnectable-clients-fail-now-and-then.md) | breaks no promise | `TestEachUnconnectableClientIsReferredBehindATriplingProxy` | One had a wrong bound. The other depends on chance, and no time is promised for that conviction. |
| [upgraded-bridge-drops-a-snatch-without-bytes](bugs/upgraded-bridge-drops-a-snatch-without-bytes.md) | fixed | `TestASnatchBetweenARestoreAndTheBridgesUpgradeIsWritten` | |
| [utp-flood](bugs/utp-flood.md) | fixed | `TestAFloodOfUTPOpeningsGetsNoMoreConnections` | |
| [waits-add-up](bugs/waits-add-up.md) | fixed | `TestTheWaitsOfOneRequestShareADeadline` | |
| [witness-token-with-a-carriage-return](bugs/witness-token-with-a-carriage-return.md) | fixed | `TestSpaceAroundATokenKeepsItsSpool` | |

## Worse than 79328b7

In these known issues the release does better, in at least one case, and the README's row says so. We ran the known bugs' tests in `internal/core`, and those of the evaluation's cheats and storms, with level 2 as the default. The other rows rest on their journal files.
A test's seeds were chosen because level 3 fails on them, so they do not show which level is wrong more often.

- `ARefusedStoppedAfterAddingATorrentAgainCountsTooMuch`
- `AddingATorrentAgainWhileRefusedCanLoseTheNextRun`
- `ASecondChangeOfPasskeyCanLoseARun`
- `AnIdleTLSClientThatHangsUpLooksLate`
- `AStoppedThatComesAfterTheNextRunLosesBytes`
- `TwoMachinesUnderOnePeerIDLoseBytes`
- `ReplaysCanCostAClientWithSeveralAddressesBytes`
- `LibtorrentWithTwoAddressesLosesBytesWithoutReplies`
- `LibtorrentsURLThatMissedAPauseCanLoseBytes`
- `ABackupURLThatMayBeASecondTierLosesBytes`
- `AShortRunAfterARemovedTierLosesBytesAtABackupURL`
- `FailoversUnderOneNameCanLoseARun`
- `AFailoverSoonAfterTheSwitchOfLevelLosesBytes`
- `AProxyThatChangesHostAndDropsIDsLosesBytes`
- `AHybridThatIsServedByItsSecondHashLosesTheFirstsLastReports`
- `TransmissionsCrossedRunsCanCountTooMuch`
- `AnUnknownTiersLateStoppedCountsARunTwice`
- `ACopiedStartAtAnotherNameAndAReconnectCountARunTwice`
- `AReplayFromAnOldAddressLetsAStragglerCountTwice`
- `ATiersStartThatOutlastsTheRunCountsItTwice`
- `ASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice`
- `TransmissionsStragglersCanFollowTheWrongHead`
- `AURLThatIsAddedAmidFailuresCountsTooMuch`
- `AnAnnounceThatALaterRunOvertakesCanCountTooMuch`
- `RegularReplaysOfAStragglerCountARunTwice`
- `CrossedRunsWithTrackerIDsCanCountTooMuch`
- `TwoMachinesOnABadNetworkCountTooMuch`
- `ARepeatAfterARestoreOpensARun`
- `CheatsArePaid`
- `CheatsThatCannotBeDialledArePaid`
- `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker`
- `FakeSeedersHoldHonestUploadInASmallStormWithFewAudits`
- `AStormHoldsTheSurplusOfMembersThatNoWitnessReaches`
- `TwoStaysOfAWrongClockCanSwapTheirGaps`
- `AWitnessThatNumbersOnOwesNothingAfterASlowFirstReport`
- `AStormsChokedLeaderIsFoundLate`
- `AFollowerThatCatchesUpOnANarrowLinkAcknowledgesLittle`
- `JitterAfterAFalseAlarmInASurgeLosesClients`
- `ARouteOfOverThreeSecondsLosesItsFirstClients`

## Open cases

These are the tests of the README's known issues, in its order. Each state links to the attempt or the proof, if there is one.

| test | state | note |
| --- | --- | --- |
| `ARestartUnderTheSameNameCanLookLikeAReplay` | [shown to be impossible](bugs/K03-restart-looks-like-a-replay.md) | |
| `ARunThatEndsWhileItIsHeldBackIsLost` | [shown to be impossible](bugs/K04-held-run-is-lost.md) | |
| `AStoppedThatComesAfterTheNextRunLosesBytes` | [shown to be impossible](bugs/K04-held-run-is-lost.md) | |
| `ClaimedLagsWhileAnAnnounceIsHeldBack` | [shown to be impossible](bugs/K67-claimed-lags.md) | |
| `TwoMachinesUnderOnePeerIDLoseBytes` | [tried and failed](bugs/K05-K15-two-machines.md) | |
| `ReplaysCanCostAClientWithSeveralAddressesBytes` | [tried and failed](last-counting-attempts.md) | An earlier fix mended eight seeds of ten. |
| `LibtorrentWithTwoAddressesLosesBytesWithoutReplies` | [tried and failed](bugs/libtorrent-with-two-addresses-loses-a-run.md) | The test has one of 15 such histories. |
| `Aria2WhoseStoppedFailsLosesARunAtANewAddress` | [tried and failed](bugs/aria2-at-a-new-address-loses-bytes.md) | |
| `ARestartAfterAFloodOfAnnouncesCountsNothing` | [shown to be impossible](bugs/K06-restart-after-a-flood.md) | In bounded state. |
| `AMissingNumberIsGivenUpAfterHundredsOfOthers` | [shown to be impossible](bugs/K06-seq-gives-up-a-missing-number.md) | In bounded state. |
| `AnUnknownClientsFirstLateStartLosesTheRunBefore` | [shown to be impossible](bugs/F09-late-start-loses-a-run.md) | |
| `AResumeWhoseRequestsFailLosesBytes` | [tried and failed](bugs/a-resume-after-a-failed-request-loses-bytes.md) | The proof leaves out pieces of one block. |
| `AResumeAtABackupURLSoonAfterAStartLosesBytes` | [shown to be impossible](bugs/a-resume-after-a-failed-request-loses-bytes.md) | |
| `LibtorrentsURLThatMissedAPauseCanLoseBytes` | [tried and failed](bugs/libtorrent-returns-to-a-url-that-missed-a-pause.md) | |
| `EditingTransmissionsURLsSoonAfterAStartLosesBytes` | [shown to be impossible](bugs/an-edit-after-an-announce-loses-a-run.md) | |
| `StockClientsWithoutTheirTrackerIDsLoseRuns` | [tried and failed](last-counting-attempts.md) | The proof covers only a seeder whose `stopped` fails. |
| `ABackupURLWithAnOldTrackerIDLosesBytes` | [tried and failed](late-requests.md) | The proof covers only the short run. |
| `ABackupURLThatMayBeASecondTierLosesBytes` | [tried and failed](last-counting-attempts.md) | The proofs cover the scripted case and one seed of two. |
| `AShortRunAfterARemovedTierLosesBytesAtABackupURL` | [shown to be impossible](late-requests.md) | |
| `FailoversUnderOneNameCanLoseARun` | [tried and failed](last-counting-attempts.md) | |
| `AFailoverSoonAfterTheSwitchOfLevelLosesBytes` | [tried and failed](bugs/transmission-across-the-switch.md) | |
| `AnEditedURLWhoseStartFailsLosesBytes` | [shown to be impossible](late-requests.md) | |
| `RemovingTransmissionsFirstURLLosesBytes` | [shown to be impossible](bugs/an-edit-after-an-announce-loses-a-run.md) | |
| `AStoppedAfterAChangeOfURLsCanPassForTheOneBefore` | [shown to be impossible](bugs/a-stopped-passes-for-the-one-before.md) | |
| `AFailureSoonAfterAddingATorrentAgainLosesBytes` | [tried and failed](bugs/a-torrent-that-is-added-again-loses-bytes.md) | |
| `AProxyThatChangesHostAndDropsIDsLosesBytes` | [shown to be impossible](bugs/a-proxy-that-changes-host-loses-bytes.md) | Its twin takes three tiers and several faults. |
| `TransmissionsResumeLooksLikeASecondURLAfterARestore` | [shown to be impossible](bugs/a-resume-looks-like-a-second-url-after-a-restore.md) | |
| `AHybridThatIsServedByItsSecondHashLosesTheFirstsLastReports` | [tried and failed](last-counting-attempts.md) | |
| `ADeafClientsRepairRightAfterTheSnatchIsFree` | [not reached](bugs/snatch-overtakes-its-own-bytes.md) | It is the cost of a fix, and had no attempt of its own. |
| `ALateStartUnderASecondKeyCountsARunTwice` | [shown to be impossible](bugs/K12-K14-imitations.md) | |
| `AnOldStartInPlaceOfAResumeCountsARunTwice` | [shown to be impossible](bugs/K12-K14-imitations.md) | |
| `AStoppedAheadOfItsRunCountsItTwice` | [shown to be impossible](bugs/K12-K14-imitations.md) | |
| `TransmissionsCrossedRunsCanCountTooMuch` | [tried and failed](last-counting-attempts.md) | |
| `AnUnknownTiersLateStoppedCountsARunTwice` | [tried and failed](late-requests.md) | The proof covers only seeders. |
| `AStoppedThatOutlastsAFailoverCountsTwice` | [shown to be impossible](late-requests.md) | |
| `ACopiedStartAtAnotherNameAndAReconnectCountARunTwice` | [shown to be impossible](bugs/a-resume-that-only-a-backup-url-hears.md) | |
| `AReplayFromAnOldAddressLetsAStragglerCountTwice` | [tried and failed](last-counting-attempts.md) | |
| `ATiersStartThatOutlastsTheRunCountsItTwice` | [shown to be impossible](late-requests.md) | |
| `ASlowTiersStartAtTheSwitchOfLevelCountsBytesTwice` | [tried and failed](bugs/a-slow-tiers-start-at-the-switch-counts-twice.md) | A fix was undone. |
| `ATierThatStartsAMomentLaterPassesForABackupURL` | [shown to be impossible](last-counting-attempts.md) | |
| `TransmissionsStragglersCanFollowTheWrongHead` | [tried and failed](last-counting-attempts.md) | Both rules made their seed too low. |
| `AURLThatIsAddedAmidFailuresCountsTooMuch` | [tried and failed](late-requests.md) | |
| `FailuresAroundAddingATorrentAgainCountTooMuch` | [tried and failed](bugs/a-torrent-that-is-added-again-loses-bytes.md) | |
| `AnIdleTLSClientThatHangsUpLooksLate` | [not reached](bugs/an-idle-tls-client-looks-late.md) | |
| `AddingATorrentAgainWhileRefusedCanLoseTheNextRun` | [not reached](bugs/refusals-around-adding-a-torrent-again.md) | |
| `ARefusedStoppedAfterAddingATorrentAgainCountsTooMuch` | [not reached](bugs/refusals-around-adding-a-torrent-again.md) | |
| `ARunWhoseStartsAreAllRefusedCanBeLost` | [not reached](bugs/a-run-whose-starts-are-all-refused.md) | |
| `ASecondChangeOfPasskeyCanLoseARun` | [tried and failed](bugs/two-changes-of-passkey-lose-a-run.md) | The fix does not cover a `started` that overtakes the `stopped`. |
| `ASecondURLsRetriedStartCountsARunTwice` | [tried and failed](bugs/a-second-urls-retried-start-counts-a-run-twice.md) | |
| `ACopiedStartHidesATierThatMissedItsStopped` | [tried and failed](last-counting-attempts.md) | |
| `AnAnnounceThatALaterRunOvertakesCanCountTooMuch` | [tried and failed](last-counting-attempts.md) | A rule that mends one seed was left out for fear of a twin. The newest seed had no attempt. |
| `RegularReplaysOfAStragglerCountARunTwice` | [shown to be impossible](bugs/F32-idle-peer-taken-for-stale.md) | |
| `CrossedRunsWithTrackerIDsCanCountTooMuch` | [tried and failed](last-counting-attempts.md) | The four newest seeds were not read. |
| `TwoMachinesOnABadNetworkCountTooMuch` | [tried and failed](bugs/K05-K15-two-machines.md) | The newest seed was not read. |
| `ARepeatAfterARestoreOpensARun` | [shown to be impossible](bugs/an-outage-opens-a-run.md) | |
| `AFallOfUploadedBehindAGapOpensARun` | [shown to be impossible](bugs/F12-seq-order-changes-total.md) | While an announce behind a gap must count at once. |
| `ARequestLaterThanTheGraceCountsTwice` | [shown to be impossible](bugs/K17-later-than-the-grace.md) | For the way to the node. The wait in it was [tried](bugs/the-way-and-the-hold-add-up.md). |
| `CheatsArePaid` | [tried and failed](limits-of-estimation.md) | |
| `CheatsArePaid/outage` | [tried and failed](bugs/a-record-pays-for-lies-in-outages.md) | |
| `CheatsThatCannotBeDialledArePaid` | [tried and failed](bugs/cheats-that-cannot-be-dialled-are-paid.md) | |
| `OneEarlierPieceLetsADatalessAccountGainInAStorm` | [tried and failed](bugs/K20-storm-cheats.md) | |
| `ARingWithoutDataIsNotSuspected` | [tried and failed](bugs/a-ring-without-data-is-not-suspected.md) | |
| `APortThatIsShutBetweenTrialsCanPreventConviction` | [tried and failed](bugs/a-port-that-was-shut-once-prevents-conviction.md) | Clearing the list at every dial let a cheat escape that blocks one machine. |
| `AnInflaterCanPassForTheOnlyFirstSeeder` | [tried and failed](bugs/an-inflater-passes-for-the-only-first-seeder.md) | A fix was undone. |
| `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker` | [shown to be impossible](bugs/members-behind-a-proxy-are-never-seen-to-serve.md) | For a member that never calls. |
| `ASeederThatNoWitnessReachesIsUnpaidBesideAFaker/Transmission3` | [tried and failed](bugs/an-invitation-comes-from-a-machine-that-is-shunned.md) | With three machines, one of six still sends no piece. The test has no such client. |
| `AFakerThatNoWitnessCanAskKeepsTheSlack` | [shown to be impossible](who-gets-the-slack.md) | |
| `FakersThatNoAuditWasSentToArePaid` | [tried and failed](limits-of-estimation.md) | The attempt is older than 79328b7. |
| `FakeSeedersHoldHonestUploadInASmallStormWithFewAudits` | [shown to be impossible](bugs/fakers-hold-a-small-storm.md) | |
| `AStormHoldsTheSurplusOfMembersThatNoWitnessReaches` | [shown to be impossible](bugs/K20-storm-cheats.md) | |
| `ALargeStormWithoutWitnessesShortsItsSeeders` | [shown to be impossible](bugs/F41-storm-old-seeders.md) | |
| `OrdinaryDownloadersLiftTheLimitOnFreeCopies` | [tried and failed](bugs/K30-accomplices-in-turn.md) | |
| `AwardedRunsAheadOfCreditedAfterAnAdvance` | [tried and failed](bugs/transfers-misplace-later-credit.md) | A judge with named holds was not built. |
| `ALateDownloadReleasesNothingOfSeveralUploaders` | [shown to be impossible](bugs/F58-late-download-releases-nothing.md) | |
| `AFakerWhoseClaimFitsTakesALateSeedersCopy` | [shown to be impossible](bugs/faker-gets-a-late-seeders-copy.md) | |
| `ARevokedWatchInACrowdPaysNobody` | [tried and failed](bugs/F42-revoked-machine.md) | |
| `AuditsBelowTheBarExpire` | [shown to be impossible](bugs/pending-conviction-loses-its-inputs.md) | In bounded storage. |
| `UnseenLeechersMakeAnHonestSeederSuspect` | [shown to be impossible](bugs/K24-unseen-leechers.md) | |
| `AFoundersPartOfABlockPassesForInflation` | [tried and failed](bugs/founders-disturb-each-others-trials.md) | |
| `ALyingMachineMintsItsTakes` | [shown to be impossible](bugs/K36-lying-machine-mints.md) | |
| `ADownloadBacksClaimsOnBothSidesOfTheSwitchFromLevel1` | [tried and failed](bugs/K40-switch-from-level-1.md) | |
| `ALateSeederLosesItsBackingAtASwitchWithoutHistory` | [shown to be impossible](bugs/K40-switch-from-level-1.md) | While no window waits for history. |
| `UnseenLeechersBreakTheConfidence` | [tried and failed](limits-of-estimation.md) | |
| `ThreeLyingMachinesConvictAnHonestMember` | [shown to be impossible](bugs/K37-assumptions-of-conviction.md) | |
| `AnEnemyWhoLearnsTheLengthConvictsAnHonestMember` | [shown to be impossible](bugs/K37-assumptions-of-conviction.md) | |
| `AThiefConvictsAnOwnerWhoNeverAnnounced` | [shown to be impossible](bugs/K37-assumptions-of-conviction.md) | |
| `ACrashLosesTheLastBytesOfASession` | [tried and failed](bugs/K11-crash-loses-reports.md) | The proof covers only bytes in flight. |
| `ALateCopyOfAnIdleAnnounceHidesAGap` | [shown to be impossible](bugs/late-start-hides-a-gap.md) | |
| `ASecondStayUnderOnePeerIDIsWaitedFor` | [shown to be impossible](bugs/stays-that-cannot-be-told-apart.md) | |
| `ACheatThatSplitsItsClaimsPassesEveryTrial` | [shown to be impossible](bugs/decoy-that-claims-a-byte.md) | |
| `ACheatThatKeepsAnnouncingEndsEveryTrial` | [shown to be impossible](bugs/decoy-that-claims-a-byte.md) | |
| `ASlowJoinMovesTheGapOfAClockThatIsAhead` | [shown to be impossible](bugs/a-slow-join-moves-a-gap.md) | |
| `TwoStaysOfAWrongClockCanSwapTheirGaps` | [tried and failed](bugs/a-report-goes-to-the-wrong-stay.md) | |
| `AClockThatIsSetForwardHidesALostFirstReport` | [shown to be impossible](bugs/a-report-goes-to-the-wrong-stay.md) | While a witness may number on. |
| `AWitnessThatNumbersOnOwesNothingAfterASlowFirstReport` | [shown to be impossible](bugs/K65-short-first-report.md) | |
| `UploadWhoseDownloadWasLostStaysHeld` | [shown to be impossible](bugs/K10-what-a-restore-loses.md) | |
| `ADownloadUnderALostRuleIsCharged` | [tried and failed](bugs/restore-charges-before-the-rules.md) | The proof covers only a rule that is never repeated. Deferring the charge was not built. |
| `AnAddedURLTakesTheBackupsFreeleechFromTheFirst` | [tried and failed](bugs/a-paused-download-is-charged-across-a-restore.md) | |
| `ATokenThatNoCopyOfTheDirectoryHasIsLost` | [shown to be impossible](bugs/a-token-spent-during-a-backup.md) | |
| `TwoOldDisksGoOnWithoutTheirLastWrites` | [shown to be impossible](bugs/K07-two-old-disks.md) | |
| `SalvageLeavesOutWhatOnlyAMemberShardHolds` | [tried and failed](bugs/salvage-names-no-shard.md) | |
| `HistoryWithNoSoundCopyIsNeverMended` | [shown to be impossible](bugs/K08-two-partial-histories.md) | |
| `NodesAreReadyBeforeTheTotalsHaveCaughtUp` | [tried and failed](bugs/ready-before-the-totals.md) | The attempt ends the late reads, and breaks two promises of availability. |
| `AnEmptyNodeGreetsARemovedOne` | [shown to be impossible](bugs/K57-removed-node-before-roster.md) | |
| `AQueueOfSecondsLeavesNoLeader` | [tried and failed](leader-window.md) | |
| `ALeaderWithLittleRoomRecoversSlowly` | [tried and failed](leader-window.md) | |
| `ANarrowLeaderKeepsItsStormAfterAnotherLinkWasFull` | [tried and failed](bugs/a-narrow-leader-keeps-its-storm.md) | The attempt mends the test in the model, but not a storm through every node. |
| `ANodeThatFallsSickDuringAnImportKeepsItsShards` | [tried and failed](own-work.md) | The attempt is older than 79328b7. |
| `AStormsChokedLeaderIsFoundLate` | [tried and failed](bugs/a-storms-choked-leader-is-found-late.md) | The attempt mends the test, and finds nodes sick when every link is full. |
| `AFollowerThatCatchesUpOnANarrowLinkAcknowledgesLittle` | [tried and failed](bugs/a-follower-that-catches-up-acknowledges-little.md) | |
| `ALongPauseBesideAChokedNodeWithdrawsTheThird` | [tried and failed](bugs/a-pause-beside-a-choked-node-withdraws-a-sound-one.md) | The attempt mends the test, and keeps a choked node in service longer. |
| `ANodeThatIsStillBehindShedsDuringAnElection` | [tried and failed](bugs/K44-K53-K60-limits-under-load.md) | The attempt ran in the model. |
| `JitterAfterAFalseAlarmInASurgeLosesClients` | [tried and failed](queue-or-route.md) | |
| `AFullBufferOfUnderThreeSecondsIsNotDrained` | [tried and failed](queue-or-route.md) | |
| `ADeepBufferDrainsSlowly` | [tried and failed](bugs/a-deep-buffer-drains-slowly.md) | The attempts ran in the model. |
| `ARouteOfOverThreeSecondsLosesItsFirstClients` | [shown to be impossible](queue-or-route.md) | |
| `TheSecondOfTwoOverdueAnnouncesIsRefused` | [tried and failed](bugs/an-election-outlasts-the-grace.md) | |
| `AnOverloadedHTTPSPortResetsInPlaceOfAnswering` | [shown to be impossible](bugs/K67-an-overloaded-https-port-resets.md) | |
| `ASecondSnatchAfterARestoreIsLeftOut` | [not reached](bugs/a-lost-snatch-without-bytes-is-written-twice.md) | It is the cost of a fix, and had no attempt of its own. |
| `ABackupOfOverThreeDaysMovesBytesBetweenTorrents` | [tried and failed](bugs/F84-a-restore-moves-history.md) | The attempt ran in a model. Totals by torrent in the ledger were not built. |
| `TheBridgesUpgradeCountsItsLastSnatchesTwice` | [not reached](bugs/the-bridges-upgrade-repeats-snatches.md) | |
| `AnAttemptUnderAForgottenKeyTakesEffectAgain` | [shown to be impossible](bugs/K64-half-closed-write.md) | In bounded state. |
| `AHalfClosedWriteIsRefused` | [shown to be impossible](bugs/K64-half-closed-write.md) | |
| `AReaderThatIsFarBehindMissesAPeersEnd` | [breaks no promise](limits-that-break-no-promise.md) | The feed says `gap`, as promised. |
| `SeedingTimeLags` | [breaks no promise](limits-that-break-no-promise.md) | That lag is the promised one, and no second is lost. |
