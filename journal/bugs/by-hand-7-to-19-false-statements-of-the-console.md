# False statements and dead ends in the console and the report

**Found by** the tester of the console, in a browser and by following the manual. The numbers are those of its list. Unless another is named, the tests are in `internal/console/statements_test.go`, and read the pages without a browser.

| no. | how it showed | cause | fix |
|---|---|---|---|
| 7 | After a restart the report opened with "No announce has arrived", above judged upload. | Announces are counted from each node's start, and verdicts for all time. | The sentence says so whenever a start lies within the report. |
| 7 | Under `observe` the report called a member convicted whose page said suspect. | It judges history again under `convict`, and did not say so. | The column and a sentence say it. |
| 7 | A backtest's page ended days after its trace, and cut its list in silence. | The backtest runs its clock on until every deadline has passed. | The report ends with the trace (`TestAReportEndsWithItsTrace`), and names the cut. |
| 8 | A member that was banned for conduct counted as a suspect, also in its export. | The judge keeps such a ban as a referral, which makes a suspect. | The count and the export go by what its claims alone give. The feed's `standing` is still `suspect` beside `banned`. |
| 8 | A member that was banned again showed "A ban was lifted". | The banner ignored the present ban. | It no longer does. |
| 8 | A pardoned member showed "Estimated true 94.0%". | That is the prior, and the page took any credit for evidence. | The API says whether the belief has any. |
| 10 | Assign discarded a half-written note. | They were two forms, and the console has no scripts. | They are one, and Assign adds the note too. Other buttons of the page still discard it. |
| 10 | A note's removal logged neither text nor author. | | It logs the author and the date. The text stays out of the log, so that an erasure can remove it. |
| 10 | A removed account kept its cases. | | The list and the case say that the owner can no longer work it. Clearing the owner would hide who had it. |
| 11 | The audit log dropped the reason for lifting a ban. | It travels in the query, which the page cut off. | The page shows it. |
| 12 | A member without a case had no Ban button, and its id under Bans banned a port. | Only the list of floods linked to that page. | The member's page does. The notice and the row say "port". |
| 14 | A disk at 0 bytes paged nobody until a write failed. | The log has room set aside. | `LanternholdDiskFull` also fires below the 128 MiB at which the status stops relying on a disk. `TestADiskPagesOnceTheStatusNoLongerReliesOnIt` ties the two figures, and does not run Prometheus. |
| 15 | The offered write-off lacked its warning, and no page named `retire`. | | The advice has the warning, and the page of a revocation names the milder way. |
| 16 | The policy's form wanted a unit for "0" and "9999999 TB", named hidden fields, and said that an empty budget changed the rules. | | Each has its true answer. A note's box names its limit in bytes, and a refusal keeps the text. |
| 17 | A stale release said "Released: 0 B", and a repeated undo listed what it left. | | Both say that nothing was left to do. |
| 18 | Conviction's bar was 7.6, 7.7 and 17.64, and the policy had more members than the site. | The policy rounds the members up, and the API gives natural logs. | The manual says both. `cases --referred` lists concerns on purpose, as its help says. |
| 19 | With the only TLS node dead, "No port serves TLS". An expired certificate raised no banner on Cases. | | The first speaks only of the nodes that answered, which has no test. The second has its banner. |
