# L35. After a restore the feed repeats a whole day

**Found by** the tester of clients and connectors, by reading.

**How it showed.** A reader's cursor went back by a day at every restore. A shard's feed gives about 1,200 scattered pairs a second, so a large site's new snatches and figures by torrent waited behind millions of repeats. That wait was calculated, and not measured.

**Cause.** The day stood in for two unknowns: how far the new machines' clocks are behind, and where the two clusters' pasts part.

**Fix.** A restore moves each ledger's position up to the backup's moment, so no clock can put a new change before it. The directory notes the epoch of the cluster that the backup is of. A cursor from that very cluster goes back only to that moment.

Any other cursor still goes back by a day, as does one after a salvage or a restore with gaps. My first plan had no such case, and would have lost transfers: a reader that was behind, and has followed the restore of an older backup, lacks a part of a newer one from before its cursor.

**Cost.** Section 141 of the directory, at feature level 7.

**Tests.** `TestARestoredFeedRepeatsOnlyWhatItsReaderMayLack` on real processes, and `TestAfterARestoreTheFeedGoesOnFromTheBackupsMomentEvenOnSlowClocks`.

**Changed tests.** Three in `bridge_restore_test.go` are about what a bridge makes of repeats, and one of them failed whenever none came. They now restore twice, which still repeats a day, and ask for the same results. `TestAnUpgradedBridgeNeedsNoRepeatsToPlaceASnatchWithoutBytes` is the failed one with a single restore.
