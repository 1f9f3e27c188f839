# A torrent file that a backup lacked could not be put back

**Found by** the third tester of the operator's tools.

**How it showed.** After `restore --allow-gaps`, importing the file succeeded, and witnesses still got 404 for it.

**Cause.** A repeated upload was passed over if the directory had the torrent's pieces, without a look in the archive.

**Fix.** From level 3 the node looks, and stores a missing file again.

**Cost.** A repeated upload reads up to 256 KiB from the directory's leader.

**Test.** `TestAFileThatABackupLackedIsStoredAgain` in `internal/core/directory`.
