# R86: whoever can write to the store can forge a backup

**Found by.** The developers, who documented it.

**How it showed.** With the public key and the right to write, anyone could put the backup of a cluster of their own in its place, and be an admin after the restore.

**Cause.** age encrypts, and says nothing of the writer.

**Fix.** `keygen` makes a secret for the follower, and puts it in the key file too. The head and each segment bear an HMAC, and have the hashes of all else. A key file with that line accepts nothing unsigned, so a forger cannot just leave the signature out. A follower checks the head before it goes on, or it would sign a forgery.

At first the key was an option, since a follower that is set up as before holds no secret that a restore also has. That left the default unsafe. Now a plain `keygen` keeps the key in the user's configuration folder, where that user's follower finds it. A follower elsewhere that is not given it still copies, since no backup is worse than an unsigned one. `verify` then fails, and names `--allow-unsigned`.

**What failed.** The signing key was at first the file's last line, where people look for the private key. The script of N97 showed that.

**What was rejected.** The public key cannot be the secret, since it is in the process list. A signing key for each key file would have made a backup with two recipients unreadable to one.

**Left.** A key file of an earlier release holds nothing that a forger lacks, and its backups must still open. So it is with the key of a user without a home folder who names no `--signing-key`. Deleting the newest objects still passes for a backup that ended earlier. `TestABackupThatWasTakenBackIsTheSameAsOneThatEndedThere` plays both: after the loss of every machine a restore has only the store and the keys, and those are the same byte for byte. [That twin was refused](../reviewed-twins.md#the-latest-twins), so the bug is open.

**Test.** `TestABackupOfWhoeverLacksTheSigningKeyIsRefused`, `TestASignedBackupRestoresButNoForgedSegmentOfIt`, `TestByDefaultOnlyTheOwnersFollowerMakesABackupThatRestores`.

**Cost.** One more secret for the follower, and one more hash of each segment.
