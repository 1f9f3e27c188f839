# A restore of a fresh backup made honest seeders suspect

**Found by** the tester of the changes to credit.

**How it showed.** Leechers came and went between a backup and its restore, less than a sixth of an interval later. Five of five seeders turned suspect.

**Cause.** A shard knew a restore only by the gap in its log, and a short gap passes for a change of leader. In a restore's gap another cluster was serving, so any length loses downloads.

The same mistake reached past the gap. A leecher that started after the backup counts only from its next announce, up to an interval after the restore. A seeder's claim for that time had no gap in its span, and counted against it.

**Fix.** `restore` marks each torrent shard's clock with an empty outage, which needs no new format, so a backup of any level can carry it. From level 3 a seal gives the scorer the time from that mark until a window's due time has been served, as unrecorded.

**Cost.** For one more interval after a restore, a false claim is held but is no evidence.

**Test.** `TestClaimsAcrossARestoreBlameNobodyHoweverFreshItsBackup` in `internal/core/torrent`. It replaces a known-bug test of the scorer alone, which could not tell a restore from a hiccup.
