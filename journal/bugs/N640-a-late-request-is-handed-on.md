# N640, N720 and N721: a late request is handed to a later run

**Found by** the tester of the operator's tools, who attacked [N320's fix](N320-N322-faults-of-renames.md).

**How it showed.** A deaf client drew a new peer id for its `stopped`, which its next `started` overtook. 210 MiB counted for 115.

**Cause.** The hand-over looked only at the newest record, whose run had just begun.

**Fix.** Each record leaves to the next the top of any earlier run that has not stopped. A request that passes that top is not handed on, unless it is an announce that comes just on time. In the tester's 12,000 histories 11 are too high, where 31 were, and 9 are with no hand-over at all.

**What failed.** Asking the member's other records changed nothing, since a new record takes the place of the old one. Refusing everything that an earlier run might have sent lost all the later bytes of a client that draws an id for each announce (N721). And N643's floor at first outlasted its run, so 1,100 MiB counted of 1,900 (N720). The tester of these fixes found both in plain histories.

**Test.** `TestANewPeerIDTakesNoLateRequestIntoALaterRun`, and `TestNewPeerIDsLoseNoRiseAfterAPauseOrACrash` for N720 and N721.

**Cost.** After a run with no `stopped`, a new peer id in mid-run can lose one rise. A deaf client's record can grow by 9 bytes.
