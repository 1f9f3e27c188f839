# A backup in one file fails on busy nodes

**Found by** the tester of the full size.

**How it showed.** At 50,000 announces a second beside a dead node, the command was cut off four times, and then heard that the node was still sending.

**Cause.** A node sent nothing while it encoded a shard in the background lane, and the client gives up after 15 s of silence. The work went on without its reader. The same limit allowed a shard only 8 s without a leader, which was a known issue, and the lease allowed all snapshots five minutes.

**Fix.** A node that is encoding a state sends a skippable zstd frame every 2 s. That reaches another node, a follower or the backup's own writer, and every release reads past it. The writer pads the zip file with entries that readers pass over. A failed write of padding ends the work. A shard may now be leaderless for five minutes, and the lease is renewed. Since a reply that has begun can have no status, a failure's reason is put at its end, where the command finds it.

My first version padded for as long as the work had not returned, which [hung beside a hung disk](L23-padding-hides-a-hung-disk.md).

**Cost.** 2 KiB a second of padding. The command takes five minutes to report a shard that stays down, where it took 30 s.

**Tests.** `TestABackupOutlastsSlowCopiesAndAShardWithoutALeader`, `TestABackupEndsWithItsReaderAndLetsTheOutboxesGo` and `TestADownloadSaysWhyItsNodeGaveUp` in `backup`, and `TestAStateWaitsForItsTurnWithoutSilenceAndEndsWithItsReader` in `cluster`.
