# The status of a node in doubt listed nodes that had been removed

**Found by** the second tester of the record, once.

**How it showed.** After a power cut two nodes were in doubt. They listed three nodes that had been removed a minute before, and told the operator to start them.

**Cause.** A node in doubt has the roster of its last snapshot, which may be 15 minutes old. The data directory knew of the removals, and the links were refused, but the status did not ask it.

**Fix.** The status leaves out the nodes that the data directory has as removed.

**Test.** `TestTheStatusLeavesOutARemovedNodeThatAnOldRosterLists` in `internal/cluster`.
