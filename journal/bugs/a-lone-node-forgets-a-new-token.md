# A node that started without a majority did not know a new metrics token

**Found by** following a lead of the fourth tester of the operator's tools. 79328b7 has it too.

**How it showed.** A token was made, and two nodes were killed. The third answered `/metrics` until it was restarted, and then gave that token 503. A token that had been deleted would have worked again.

**Cause.** A node starts from the directory's snapshot, which can be 15 minutes old. After a reboot it applies none of its log until it is out of doubt. After a kill it applies all but the last entry, whose commit was not worth a write.

**Fix.** A node takes a snapshot of the directory within a second of a change to the staff's or the site's tokens. Applying the log of a replica in doubt was the other way, and would have changed recovery itself.

The tester of the change replaced a token while a node's disk was full. That snapshot was never written, so the node later took the old token and not the new. It now asks again whenever it reopens its store.

A node that was cut off before the token was made cannot know it, and answers 503 as before.

**Cost.** One snapshot of the directory for each such change, and at most one for each start.

**Test.** `TestANodeThatStartsAloneKnowsTheNewestMetricsToken` in `internal/endtoend`, and `TestASnapshotThatWasAskedForOnAFullDiskIsTakenOnceThereIsSpace` in `internal/cluster`.
