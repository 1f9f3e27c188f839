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
