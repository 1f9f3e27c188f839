# R61: a successor's fast clock cut the bridge's waits short

**Found by** the developers, by reading. [The rest of R61](N80-old-call-undoes-a-confirmed-one.md) was fixed before.

**How it showed.** In a test with real processes. A holder takes a new passkey whose commit is still to come, and is killed. Its successor's clock is an hour ahead, so it takes the call's note for old, and puts the former passkey back. Deferred download would likewise be paid early.

**Cause.** Notes and deferrals carry the holder's time, and the next holder read them by its own.

**Fix.** The holder notes how its clock stands to the database's. The next one sets its own back if it is ahead by that measure. The database's clock need not be right, and a wait is cut short only if both have jumped ahead.

A clock that simply goes on from the last holder's was rejected. It would not count a day without any bridge, so a note from before would outrank that day's changes for two minutes.

**Test.** `TestASuccessorWithAFastClockKeepsACallWhoseCommitIsStillToCome`.

**Cost.** Two small statements for each pass. If the database's clock is set back between two holders, a wait begins again.
