# `salvage` named every quiet member shard as behind

**Found by** the fourth tester of the operator's tools. It came with [the fix for lost decisions](salvage-drops-decisions-in-silence.md), and was never released.

**How it showed.** A torrent was imported 15 s after the last upload, and the nodes were killed. `salvage` said of all four member shards that opening balances might be lost.

**Cause.** It compared the ends of the logs, and a member shard logs nothing while nothing happens to its members.

**Fix.** It names a member shard only if the audit log has an import of balances after that shard's end.

The tester of the change killed a busy node in the middle of an import, and 6 of 40 balances were lost in silence. So it also counts the balances that the shards have from that import.
If some are missing, it names the shards that end in the next five minutes, and before the others.

**Cost.** A shard that had no member in that import can be named too, and the sentence says so. Below level 3 nothing can be counted, so there a shard that has been quiet since an import is still named.

**Test.** `TestSalvageNamesAQuietMemberShardOnlyIfBalancesWereImportedSince` in `internal/backup`.
