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

**Tests.** `chromium_figures_test.go`, `chromium_repeats_test.go` and `repeats_test.go` in `internal/console`. The link from a case to its hidden downloads has none.

**Cost.** Dry runs in one node's console take turns.

**Left.** Numbers 5 and 14. Of 7, blunders among routine entries. Of 10, a secret on reload, going back after a form, flags in errors and the count of audits. Of 12, two ghosts in one swarm and charging an ordered row.
Of 17, the chart and the count of bets. Of 18, the ban that a refusal names, and the amount on a phone.
