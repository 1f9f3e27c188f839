# A backup failed if a torrent was deleted meanwhile

**Found by** the tests of backups.

**How it showed.** The directory's history was copied after its state, and the backup failed openly if a file had been deleted in between. A download that broke off after 30 s was not tried again.

**Cause.** The two copies were of different moments. The client's time for retries counts from the start of a request.

**Fix.** The node takes a view of its archive between the same two entries as the state, and exports that. A download that breaks off is begun up to three times.

**What is left.** Through a node with a full disk the directory is copied from its leader in two steps. A backup still fails, openly, while a shard has no leader for long, or if its snapshots take over 5 minutes.

**Cost.** The view keeps deleted files on the disk until the export ends.

**Test.** `TestTheDirectoryIsCopiedWholeWhateverItDeletesMeanwhile` in `internal/cluster`, and `TestADownloadThatBreaksOffAfterItsTimeForRetriesStartsAgain` in `internal/backup`.
