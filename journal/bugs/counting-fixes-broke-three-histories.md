# The counting fixes broke three histories, and left two

**Found by** the tester of those fixes, with stock Transmission and scripts.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 39 MB for 21 after a restore, with two URLs | F10's rule took the second URL for a new run. | For Transmission such counters are a tier's, and count from where they stand. | `TestAnOutageDoesNotConfuseTiers` |
| 48 MB for 31 after an outage | The first tier seemed to have gone. | An outage is no silence of a tier. | the same |
| 19 MB of 34 after one lost reply | The retried `started` passed for a second tier. | Only starts within 5 s of each other do. | `TestRunsOfStockClients` |
| 2,010 MiB for 1,010 by replays | F32's rule read a straggler again. | Not if it came before any start. If a copy of the start comes first it is still open, since an idle client sends the same. | `TestReplaysOfAnOvertakenAnnounceOpenNoRun` |
| 35 MiB of 1,035 after a move and a resume | Held bytes were released by lowering marks that were already the next run's. | They are counted directly. | `TestOneClientThatMovesLosesNoByte` |

**Cost.** A second URL whose `started` was late is no longer known by that alone, so [its run can count twice](a-second-urls-retried-start-counts-a-run-twice.md).
After a restore, [a resumed run can pass for a second URL](a-resume-looks-like-a-second-url-after-a-restore.md) and count too little. The same tester showed that removing the first of two URLs loses up to an interval, which is open.
