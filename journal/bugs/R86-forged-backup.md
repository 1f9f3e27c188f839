# R86: whoever can write to the store can forge a backup

**Found by.** The developers, who documented it.

**How it showed.** With the public key and the right to write, anyone could put the backup of a cluster of their own in its place, and be an admin after the restore.

**Cause.** age encrypts, and says nothing of the writer.

**Fix.** `keygen --signing-key` makes a secret for the follower, and puts it in the key file too. The head and each segment bear an HMAC, and have the hashes of all else. A key file with that line accepts nothing unsigned, so a forger cannot just leave the signature out. A follower checks the head before it goes on, or it would sign a forgery.

The key cannot be a default: a follower that is set up as before holds no secret that a restore also has. Treating the public key as that secret was rejected, since it is in the process list. So the installation now makes the key, **existing backups stay unsigned**, and `verify` prints `authentic`. Deleting the newest objects still passes for a backup that ended earlier.

**Test.** `TestABackupOfWhoeverLacksTheSigningKeyIsRefused`, `TestASignedBackupRestoresButNoForgedSegmentOfIt`.

**Cost.** One more secret for the follower, and one more hash of each segment.
