# N31 (R28): a new peer id under the same key loses a rise

**Found by.** The tester of plain histories.

**How it showed.** 100 of 200 MB were counted.

**Cause.** Each peer id has a record, whose first announce is a base.

**Fix.** If that announce is no start, and has the key and endpoint of a running record and no less than it, that record counts the rise once (`proof/renames.go`). One record for both ids was rejected, since a copy of the old id's start would then open a second.

**Test.** `TestANewPeerIDUnderTheSameKeyLosesNoRise`.

**Cost.** One more record is decoded for a first announce that is no start.
