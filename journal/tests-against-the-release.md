# Do the new tests fail on the release that had the faults?

## The problem

A test written beside its fix may pass without the fix. Most tests of feature level 2 use types that release 36a7eba lacks, so they had never run on it.

## Options

1. **Run them with the policy set to level 1**, which behaves byte for byte as the release. It is one line, and 87 tests failed. But many fail only because a command is refused
   below level 2, which shows nothing. We count such a run only where the failure is the fault's own wrong value.
2. **Copy the test into the release's tree.** This is the best evidence, and works where the test uses only older types.
3. **Keep the test and swap what it drives** for the release's binary: `backtest` for traces, and `up` for the API and the announce port.
4. **Write a second suite against the public interfaces.** It would repeat every assertion, so we did not.

We used 2 where it compiles, then 3, then 1. The swaps were made in scratch copies.

| fault | test | how | the release gave |
| --- | --- | --- | --- |
| Censored, misrouted, stalled and robbed members are convicted | `TestEnemiesGetNobodyConvicted` | its scenarios, in the release's simulator | 8, 10, 9 and 10 of 10 convicted |
| A junk block proves possession | `TestAJunkBlockProvesNothing` | 3 | 100% paid |
| Pairs, puppets and absurd speeds | `TestAPairGainsNoMoreThanItIsCharged`, `TestPuppetsThatHideTheirDownloadsBackNothing`, `TestAnImpossibleSpeedIsNotPaid` | 3 | 400 GiB for 304 charged; 100%; 100% |
| A lying witness host | `TestALyingHostMintsAtMostItsAssignedTakes` | 3 | 322 GB for takes of 0.5 |
| A second copy, an interrupted download, a wrong `left` | `TestHonestUploadsArePaidInFull` | 3 | 0 to 65% paid |
| Duplicate blocks and magnet links | `TestRecordedHabitsOfClients` | its traces, by hand | 1,020 MB for at least 1,121; 18 kB for 1 GB |
| Unfinished pieces and a witness's crash | `TestBytesThatWitnessesAskedForArePaid` | 3 | 6% paid, and suspect |
| Two keys, two machines, resumes and hybrids | `TestTotalsOfUnusualClients` | 2 | all seven wrong |
| The Bloom filter | `TestALongLivedPeerLosesNoByte` | 1 | 13.7 GB of 21.0 |
| The seedbox lock-out | `TestASeedboxPastItsQuotaIsStillCounted` | 1 | refused |
| False snatches, ghost peers and private addresses | `TestASnatchNeedsADownload`, `TestARestartedClientIsListedOnce`, `TestAPeerIsListedOnlyToThoseThatCanReachIt` | 1 | 3 snatches; 5 entries; all listed |
| Promise 2 | `TestALostFirstReportIsMissedAfterAnEarlierSession`, `TestAReportIsMissedOnAnyPartOfAClaimsSpan` | 1 | nothing missed |
| One token on two hosts | `TestOneProcessHoldsAHostsLease` | 1 | both got the task |
| A disabled leecher | `TestWhatARefusedLeecherStillReportsIsCounted` | 3 | listed, and not charged |
| A restored cluster | `TestARestoredClusterCallsNothingUnknownUntilTheSiteHasCaughtUp` | 3 | "unregistered torrent" |
| Imports, second uploads, the private flag and rotating a token | `TestAnImportSetsTheRulesThatItNamesAndKeepsTheRest`, `TestASecondUploadHasPlainRules`, `TestThePrivateFlagIsRecordedAlsoForStoredFiles`, `TestRotatingAndRetiringKeepTheEvidence` | 3 | rules dropped; rules kept; no flag; no route |
| Racers, `+`, proxies and certificates | `TestARacerIsAskedBackWithinAMinute`, `TestAPlusIsASpaceWhereOnlyThatNamesATorrent`, `TestAnAnnounceThroughAnUnlistedProxyIsCountedAndReported`, `TestAWorseCertificateDoesNotReplaceAGoodOne` | 2 | each as reported |
| Caches, HEAD and `min interval` | `TestNoReplyMayBeCachedAndHEADGetsNoBody`, `TestRepliesAreCanonicalBencode` | 2 | no header, a body, no key |
| The nginx mirror | `TestTheMirrorOutlastsRefusals` | the release's file | "no live upstreams" |

## What it found

The restore's fault had been fixed with no test at all. It has one now.

Seven faults have tests that none of the three ways can run on the release, since they drive the new judge, planner or witness directly: a node's wrong clock, bans that are
briefly undone, a pardoned faker, a revoked host's victims, repeated watches, a witness's new address, and the example consumer, which the bridge replaced. So each
fix was taken out of today's code instead, through the compiler's overlay (K79). That shows that the test guards the fix, though not that the release had the fault.

| fault | what was taken out | test | it gave |
| --- | --- | --- | --- |
| A node's wrong clock | The reply has the node's time, not the log's | `TestANodesWrongClockReachesNoWitness` | a time an hour off |
| Bans briefly undone | An older copy replaces a newer one | `TestALateCopyUndoesNoDecision` | the banned member let in, and the pardoned one refused |
| A pardoned faker | The judged bytes outlast the pardon | `TestAPardonedOrDismissedFakerIsJudgedAfresh` | `good`, with 8.6 GB held |
| A revoked host's victims | Denied bytes are not believed | `TestRevokingALyingHostPaysItsVictims` | 0 of 1,800 MiB paid |
| Repeated watches | What was taken is not counted | `TestAnOrderedWatcherTakesItsShareOnceAndStarvesNothing` | 6,731 shares for 40 |
| A witness's new address | The first address is kept | `TestAWitnessFollowsItsAddress` | still waiting for the new one when it was stopped after 100 s |
| The example consumer, which stopped others when it was paused | The session's short `wait_timeout` | `TestABridgeThatStopsInATransactionStopsNoOther` | nothing written in 90 s |

One trace went the other way. With 26% of duplicate blocks among twenty newcomers, the release paid 4.74 MB of 5.28, which is more than the slack and the allowance permit. Level 2 pays 4.50.
