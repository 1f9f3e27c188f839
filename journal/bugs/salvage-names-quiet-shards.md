# `salvage` named every quiet member shard as behind

**Found by** the fourth tester of the operator's tools. It came with [the fix for lost decisions](salvage-drops-decisions-in-silence.md), and was never released.

**How it showed.** A torrent was imported 15 s after the last upload, and the nodes were killed. `salvage` said of all four member shards that opening balances might be lost.

**Cause.** It compared the ends of the logs, and a member shard logs nothing while nothing happens to its members.

**Fix.** It names a member shard only if the audit log has an import of balances after that shard's end.

**Cost.** A shard that had no member in that import is named too, and the sentence says so. One whose copy stopped in the middle of an import is not, and falls under the first sentence, about all that the others acknowledged without this disk.

**Test.** `TestSalvageNamesAQuietMemberShardOnlyIfBalancesWereImportedSince` in `internal/backup`.
