# Tests of the open bugs outside counting

**Problem.** A review of the tests found open bugs with no test, tests that required the wrong value, and limits that had been eased after a failure. Each below now has a `TestKnownBug...` that requires the right value. None is fixed.

| bug | test | what it sees | what it replaces |
| --- | --- | --- | --- |
| R44 | `CheatsThatLieAroundOutagesArePaid` | 6.15% are paid, against 5%. | It had the old seed and limit already. Its copy that was pinned to level 3, `TestCheatsThatLieAroundOutagesAreSometimesUnpaid`, is gone. |
| R41 | `OneLyingHostShortsAStormsMembers` | The worst of 16 storms credits 92.4%, against 93%. | `TestOneLyingHostMakesNoStormMemberSuspect` asked that only of their mean. All its checks stay. |
| R41 | `ALargeStormWithoutWitnessesShortsItsSeeders` | They get 81%, against 90%. | A floor of 66%, which is now the bound. |
| R39 | `ALateDownloadReleasesNothingOfItsUploaders` | 400 and 448 MiB of 1,024 are credited. | A test that allowed at most 449. Its twin, a web seed, would excuse withholding any upload. |
| rest of F87 | `APeerThatWentBackToTheOldTrackerCountsTwice` | 4,001 bytes of 1 count, since an import passes over a peer that has announced here. | Half of `TestASecondImportMovesTheBaseOfAPeerThatHasNotAnnounced`, which required 4,001. |
| R3 | `HistoryWithNoSoundCopyIsNeverMended` | The history stays unavailable. | `TestHistoryWithNoSoundCopyIsRefused`. A gap must still be refused. |
| R75 | `AQueueOfSecondsRefusesForwardedAnnounces` | 335 of 500 are refused. | `TestAQueueOfSecondsKeepsItsLeaders`, whose 80% is now the bound. |

The other new tests show R8, R63's withheld bytes, R65, two parts of R66, what is left of N12, N75, N93, R16, R32, R86, R88 and R92, and numbers 5, 12 and 14 of [the console's faults](bugs/console-figures-and-repeats.md).

**What they leave out.** R88's test asks only for the status, and makes no removal, since none would reach the node. So it requires that a cut-off node refuse every stored token, which has [a cost](bugs/R88-removed-admin-reads-profiles.md).
N75's request is byte for byte that of a sound balancer, so a fix needs the balancer to prove itself. R92's right value, one swarm's allowance, is chosen. Number 14's test covers the charge, and not its refund.

**What failed.** Three first drafts showed no bug. The census needs the home's clock to run, a second ghost gets no canaries unless the machines renew their ports, and the wide repricing had no promotion to cancel.
