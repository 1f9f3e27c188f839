# The audit log showed a decision that was never made

**Found by** reading, before the release.

**How it showed.** After a 503 from a member's shard, the audit log had a ban or pardon that never happened.

**Cause.** The decision was logged first, so that none could be made unlogged.

**Fix.** From level 3 the directory first records an intent, which the log does not show. The entry is written once the shard has made the decision. If the node stops between the two, the directory's leader asks the shard and writes it.

**Cost.** The entry of a decision whose node died comes up to ten seconds late.

**Test.** `TestAWriteWhoseNodeDiesIsMadeAndLoggedOrNeither` and `TestAWriteFailsForAsLongAsItsGroupIsDown` in `internal/api`.
