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
| R56 | `TestADownloadUnderARuleThatNoBackupHasIsChargedLikeItsTwin` | A site without a bridge. A bridge has seen the rule, and could repeat it. |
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
