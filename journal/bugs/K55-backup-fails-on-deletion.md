# A backup failed if a torrent was deleted meanwhile

**Found by** the tests of backups.

**How it showed.** The directory's history was copied after its state, and the backup failed openly if a file had been deleted in between. A download that broke off after 30 s was not tried again.

**Cause.** The two copies were of different moments. The client's time for retries counts from the start of a request.

**Fix.** The node takes a view of its archive between the same two entries as the state, and exports that. A download that breaks off is begun up to three times.

**Elections.** Any step that met a shard without a leader failed the whole backup, and so did a release of the outbox that a new leader applied twice, since its second answer was "not held".
Each step is tried again for 8 s, unless it has sent bytes. Where the release says "not held", the node looks for its lease in the snapshot. A replica that differs from the others is no source either.
On real processes, with backups taken without a pause and another node killed ten times, 1 of 311 requests failed before and 0 of 304 after. The test forces the rest.

**What is left.** Through a node with a full disk the directory is copied from its leader in two steps. A backup still fails, openly, while a shard has no leader for long, or if its snapshots take over 5 minutes.

The 8 s bound one request, and the command asks again. On real processes, with two of three nodes paused, it made a sound backup after pauses of 12 s and 25 s, and gave up after 29 s of a longer one.
A longer wait in the node would only move that bound, while it holds every shard's outbox and so delays all totals.

**Cost.** The view keeps deleted files on the disk until the export ends.

**Test.** `TestTheDirectoryIsCopiedWholeWhateverItDeletesMeanwhile` in `internal/cluster`, and `TestADownloadThatBreaksOffAfterItsTimeForRetriesStartsAgain` and `TestABackupRidesThroughAnElectionAtEveryStep` in `internal/backup`.
