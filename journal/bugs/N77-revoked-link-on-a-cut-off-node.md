# N77: a revoked front-end node's link stayed open on a cut-off node

**Found by** the tester of witnesses and the announce port's edge.

**How it showed.** The link was open after 20 s, where 4 s is promised. It got only 503s.

**Cause.** Links were checked against the node's copy of the directory, however old.

**Fix.** A link ends with the lease on that copy.

**Test.** `TestANodeThatCannotLearnOfRevocationsEndsItsLinks`.

**Cost.** After the directory has been away for 4 s, sound front-end nodes need up to a second to link again.
