# A stay with a slow clock outlasts its arrears

**Found by** the tester of the changes to witness sessions, with a witness program whose clock was ten minutes behind.

**How it showed.** A stay that lost every second report marked 108 of 109 verdicts, against 24 with a right clock, and was never refused. The release marked 19.
Its sound reports were acknowledged too, although the stay had been ended, so nothing waited for it when it died.

**Cause.** A stay that arrears have ended may still send what it owed until then. That was decided by comparing the witness's stamp with the shard's time. Each report that passed made a new gap, which ended at its arrival.
The same comparison decided whether a report reopens a stay that was given up as silent, so a slow clock never reopened one.

**Fix.** From feature level 3 a session keeps the most by which its clock can be behind: the least delay of a report, or the time from the start of its first report to its join. Both comparisons add that.
No gap of an ended stay reaches past its end, whatever is stamped.
The tester's script then still had 38 marks, since the stay came back when its machine was forgiven, with any clock. An ended stay is therefore barred for good.

Refusing every report past the last one needs no state, but loses the spool of a sound stay whose machine has used up its arrears.

**Cost.** One to four bytes for each session.

**Tests.** `TestASlowClockDoesNotOutlastItsArrears` and `TestAStayThatWasGivenUpIsWaitedForAgainWhateverItsClock` in `internal/core/torrent` fail without the fix. `TestAStayThatWasEndedMayStillSendWhatItOwed` guards the spool.
