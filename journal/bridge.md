# The bridges, and a ratio that waits for its verdict

## The problem

Both site families read a member's ratio at an instant: Gazelle for ratio watch, UNIT3D for demotion. Download is charged seconds after its announce, and
upload is credited after its verdict, 38 to 128 minutes later. A member who downloads a release and uploads as much in the same hour looks, for that long, like one who
only took.

## Options

| option | honest ratio dips | what a cheat gains |
| --- | --- | --- |
| Write both as they come | yes, by all the pending upload | nothing |
| Advance pending upload, and take back what is held | no | any ratio it likes for two hours, renewed for ever by claiming again; promotions and bought bonuses are not undone |
| Advance it only for members with a record | for newcomers, who are nearest to ratio watch | one record's worth |
| Hold back as much download as upload is pending | less, but a required ratio under 1 lets a byte of upload cover more than a byte | all its download, for as long as it keeps claiming |
| Delay everybody's download by a fixed time | no | nothing, but a plain leecher's download shows hours late |
| **Delay download only while upload is pending, and by a bounded time** | no | its download shows at most twice the longest verdict delay late |

These were compared by argument, and only the last was built. `TestAnHonestRatioNeverDipsAndNoDownloadWaitsForLong` checks both of its properties on random histories.
It keeps one deferred total for each member and not a queue, which is why the bound is twice the delay. Bytes that a verdict holds defer nothing, or a faker would never be charged.

## Exactly once

The example consumer held its cursor's row lock while it called the API, so one paused consumer stopped the other. The bridge fetches first, and then writes only if the
locked cursor is still the one that it fetched with. Totals are paid from high-water marks, which also makes a restored cluster pay nothing twice.
Figures by torrent are increments, capped by the same kind of mark.

Rows go to a temporary table, and one statement joins them to the site's. The joins drop rows whose member or torrent is gone, where a plain multi-row insert would fail
the whole page on a foreign key, for ever.

## Calls against tables

Both sites call their tracker before they commit, and drop a call that fails. So neither source can simply win. Calls are noted in a table, which a second bridge also
sees, and outrank the rows for two minutes. The reconciler reads the tracker before the site, and the calls last. In any other order a torrent uploaded in between is deleted.

Go's HTTP server refuses a request without `Host`, which the older Gazelle sends, and Gazelle reads no chunked reply. So the calls' port is `http.ReadRequest` on each connection.

## Not tried

No whole site was run. The tests use tables with the columns and keys that the sites' schemas give, and the conditions of their jobs with 10 s for an hour.

## A stall on stale statistics

At 5,000 announces a second with 200,000 peers, one `INSERT INTO history ... SELECT` ran for over 44 s and the site never caught up. The first guess, a member with very many
peer ids on one torrent, was wrong: a page of 20,000 rows took 0.7 to 0.8 s with half of them on one member and torrent, and 0.8 to 1.0 s without. The database had been stopped right after
its rows were loaded, so InnoDB's stored statistics gave `users` 4 rows and `torrents` none, against 52,000 and 24,048, and the bridge's updates did not refresh them.
`STRAIGHT_JOIN` fixed the order of the joins, but the optimizer still scanned the tables that it took for empty: a page of 100 transfers examined 2.3 million rows in one statement.

On MariaDB 10.11 in that state, pages of 20,000 peers and of 20,000 transfers were each cut off at 6 s. With `FORCE INDEX (PRIMARY)` on the joins they took 0.8 to 1.2 s and 0.4 to 0.5 s.
`ANALYZE TABLE` at start was not chosen, since it would hold only until the statistics next go wrong. `TestASiteWithStaleStatisticsIsJoinedByKey` counts the joins that scan.
