# A seeder's run that repeats the last run's download is lost (open)

**Found by** the tester of the console, in a backtest. The trace was not kept.

**How it shows.** A client stops, and starts again from zero with `left=0`. It then reports a download, still with `left=0`, and uploads 244 MB in forty announces that keep the interval. None of that counts.

**Cause.** Of 1,500 drawn variants, 17 lost the run. In each, the new download was exactly the earlier run's whole torrent, and the upload stayed below the earlier run's. So each of the forty is a request that the earlier run could have sent, and none is one that a run from `left=0` can.

**Not fixed,** and no change was tried. The twin is a first run whose forty announces all arrive late, and counting them would make its total too high. Only their pace tells the two apart. I know of no client that downloads a whole torrent after a start with `left=0`, and before its next announce.

**Test.** `TestKnownBugASeedersRunThatRepeatsTheLastRunsDownloadIsLost` in `internal/offline/backtest`.
