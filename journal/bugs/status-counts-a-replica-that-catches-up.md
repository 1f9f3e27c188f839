# The status said that a node could be lost while another caught up

**Found by** the second tester of the operator's tools.

**How it showed.** A returned node fetched the directory. The status said "it can lose a node", and stopping the leader stopped all announces for 17 s.

**Cause.** Any replica that was out of doubt counted towards the majority.

**Fix.** Only one that keeps up with its leader counts, by the test that "fully replicated" uses.

**Cost.** None.

**Test.** `TestANodeCanBeLostOnlyOnceTheOthersHaveCaughtUp` in `internal/api`.
