# A member's export showed audited windows and their draws

**Found by** the tester of the console.

**How it showed.** Rows such as `claimed: 45056, credited: 4112` came with their torrent and window, and 4,112 is the draw plus 16. After a revocation the file said `voided_evidence`.

**Cause.** The export hid the verdict's label, and kept everything that follows from a witness's take: a window's credit, verdicts of no claim, their numbers, releases and voidings. In an idle swarm the claim itself is the draw, or a multiple of it.

**Fix.** A row has only what the member announced and whether all of it was credited. Claims under 2 MiB, which a closed audit alone can cause, are left out. Nothing is numbered or counted, and rows are in order of window. Held and forfeited are one outcome, since the first forfeited row was the convicting audit's. Releases and voidings are left out, and other entries give only their day.

Rounding each row's credit was weighed and dropped: a serving audit takes whole pieces, which survive any rounding.

The second tester of the clients and connectors then found that `credited` plus a conviction's exact amount was what the member had claimed before the convicting verdict, which dated it for 10 of 10 members.
A conviction's entry therefore has no amounts. Later forfeits of held bytes, which were listed as further convictions, are left out.

**Cost.** The export's fields changed, and it no longer adds up to the totals. The totals are exact, as the site shows them.

**Test.** `checkExport` in `internal/api/staff_test.go`, on a simulated day with audits.
