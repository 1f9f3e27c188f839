# The console's repeated forms and misleading figures

**Found by** the tester of the console, in a real browser. The numbers are those of its report.

| no. | how it showed, and why | fix |
| --- | --- | --- |
| 1 | The audit log's own times repriced nothing, since it shows whole seconds. | A period takes in all of its last second. |
| 2 | A double click on Reprice said that nobody was corrected, which was the second run's result. | A node gives a repeated form the first one's notice. Every form now has an idempotency key. |
| 3 | A double click removed two webhooks, or paused and resumed. Its second click met the next page. | A page with a notice ignores clicks on its forms' buttons for half a second. |
| 4 | "Paid to the site" left corrections out. | It includes and names them. |
| 6 | The rotation's page showed no state. | It shows the overlap, and offers only what applies. |
| 7, 8 | An undo did not say what it left, or that an import has parts. | Its page and notice list the values that were undone or changed since, from the first page of the change. |
| 9 | A correction took more than a member had, silently. | The notice warns. It is not refused, since the site may know of more. |
| 10 | A `.gz` file and the console's own minus sign were refused, and a failed read spoke of a change. | Both are read, and only a form gets that sentence. |
| 16 to 18 | Hidden downloads had no link, a table and an estimate lacked their basis, and a bar on downloads was not shown. An endpoint found nothing, and a long name widened a phone's page. | Each is mended on its page. |
| 5 | A repricing hid which multipliers it cancels, and one that was too wide could not be narrowed. | It lists them from the audit log. A period within an earlier one first reverses that, by a correction that names the earlier period. One net correction was rejected: where it is zero it leaves no step, and a third run would take the wide one back twice. |
| 7 | A blunder lay among the site's routine entries. | The log can be sifted for changes by staff, of multipliers and of many rows. The API's brief log stays as documented. |
| 10 | A reload showed a secret again, and going back gave `ERR_CACHE_MISS`, since those pages answered a form. Audits that were over counted as under way. A refused cap was named by its flag. | A secret crosses a redirect in a cookie. Other answers to forms may stay in the browser's cache until sign-out. The count leaves out audits past their end. A cap has the page's name. |
| 12 | Two ghosts' charges were both confirmed against one gap, and an ordered row was logged again. | What is ordered for one member is not open for others of that time. The console says that a row is ordered already, and the API logs 0 bytes. |
| 14 | A charge reached the ledger as plain usage, and the export had no fields for corrections. | The order is a step of the member's history. The export, the member's page and the swarm's page show charges and refunds. |
| 17 | The chart's samples missed the moment of a forfeit, and bets were unexplained. | Each forfeit and pardon adds its own moments, and the page says what a bet is. |
| 18 | A refusal named no ban or client, and the open amount was off a phone's screen. | The latest announces name the ban's number or the peer id's start. The amount is the first column. |

**Tests.** `chromium_figures_test.go`, `chromium_records_test.go`, `chromium_repeats_test.go` and `repeats_test.go` in `internal/console`, and `staff_mending_test.go` in `internal/api`.

**Cost.** Dry runs in one node's console take turns. A charge needs the member's shard. Two ghosts of one time whose gaps differ may have to be charged a window apart. Repeating an old, narrow repricing takes a later, wider one back, as its preview says.

**Left.** The tester's count of audits that stuck at 8 was not reproduced on a real cluster, so its cause is by reading.
