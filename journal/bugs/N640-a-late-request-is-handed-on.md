# N640: a late request is handed to a later run

**Found by** the tester of the operator's tools, who attacked [N320's fix](N320-N322-faults-of-renames.md).

**How it showed.** A deaf client drew a new peer id for its `stopped`, which its next `started` overtook. 210 MiB counted for 115.

**Cause.** The hand-over looked only at the newest record, whose run had just begun.

**Fix.** Each record leaves to the next the highest upload that a late request of an earlier run may have, and nothing up to that is handed on. In the tester's 12,000 histories 10 are too high, where 31 were, and 9 are with no hand-over at all.

**What failed.** Asking the member's other records changed nothing, since a new record takes the place of the old one.

**Test.** `TestANewPeerIDTakesNoLateRequestIntoALaterRun`.

**Cost.** After a run with no `stopped`, or below an earlier run's upload, a new peer id in mid-run loses one rise. A deaf client's record can grow by 9 bytes.
