# A report that overtakes others moves a gap off its claim

**Found by** the checker of the record, whose load got a `guilty` from it. Release 79328b7 has it too. It needs a witness other than the shipped one, which sends in order.

**How it showed.** A witness's clock was 6 s behind, and it lost a report. The clock was set right, and after an outage a later report overtook the two between. The claim that began during the lost one was `plausible`.

**Cause.** When a late report filled the last part of a gap, the gap's end was moved back by that part's length on the witness's clock. That length included the 6 s by which the clock was set.

**Fix.** From feature level 3 what is left of a gap keeps the gap's end.

We first kept the larger delay of the reports on the gap's two sides, and placed the rest by that. It mends this history, but not a clock that falls behind in the gap and is set right in it too.
In 4,000 histories of [the model](../gaps.md) with clocks that are set forward, both rules missed one owed claim where there had been nine. They marked 3,487 and 3,508 of 68,145 claims without need, where there had been 3,353.

**Cost.** While a report is missing, those after it that were overtaken mark their own time too. They would have by their delay, had they come as late and in order.

**Test.** `TestAReportThatOvertakesSaysNothingOfTheClockBeforeIt` in `internal/core/torrent`.
