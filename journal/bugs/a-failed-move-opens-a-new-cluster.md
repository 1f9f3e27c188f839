# A failed first move opens a new cluster before its peers are loaded

**Found by.** The tester of the record under faults. It came with a fix of this round, and was never released.

**How it showed.** After a lasting error in reading the peers, announces were acknowledged and each member lost 4,000 of 5,000 bytes.

**Cause.** The opening balances of that very move made the cluster look as if it had been in use.

**Fix.** The bridge goes by the members that the feed had before the move.

**Test.** `TestAMoveThatFailsLeavesANewClusterClosed`.
