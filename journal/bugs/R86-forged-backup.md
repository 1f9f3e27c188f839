# R86: whoever can write to the store can forge a backup

**Found by.** The developers, who documented it.

**How it showed.** With the public key and the right to write, anyone could put the backup of a cluster of their own in its place, and be an admin after the restore.

**Cause.** age encrypts, and says nothing of the writer.

**Fix.** `keygen` makes a secret for the follower, and puts it in the key file too. The head and each segment bear an HMAC, and have the hashes of all else. A key file with that line accepts nothing unsigned, so a forger cannot just leave the signature out. A follower checks the head before it goes on, or it would sign a forgery.

At first the key was an option, since a follower that is set up as before holds no secret that a restore also has. That left the default unsafe. Now a plain `keygen` keeps the key in the user's configuration folder, where that user's follower finds it. A follower elsewhere that is not given it still copies, since no backup is worse than an unsigned one. `verify` then fails, and names `--allow-unsigned`.

A signature does not show that a store's earlier objects were put back. `TestABackupThatWasTakenBackIsTheSameAsOneThatEndedThere` finds the stores equal, but [the operator knows more](../reviewed-twins.md#the-latest-twins). So `restore` takes `--lost-at`, and refuses a backup that ends over a minute before that. At first a signed backup that had ended over 15 minutes ago was refused without that flag. We took that out: most real restores begin later, so the release's documented steps would have failed on a backup that verifies, in the middle of a disaster.

**What failed.** The signing key was at first the file's last line, where people look for the private key. The script of N97 showed that.

**What was rejected.** The public key cannot be the secret, since it is in the process list. A signing key for each key file would have made a backup with two recipients unreadable to one.

**Left.** A key file of an earlier release holds nothing that a forger lacks, and its backups must still open. So it is with the key of a user without a home folder who names no `--signing-key`. A signed backup can still be taken back by up to a minute unnoticed, and by any time for a restore without `--lost-at`, so the bug is open. A follower that is behind leaves the same store, and an operator does not know the time of a loss more exactly.

**Test.** `TestABackupOfWhoeverLacksTheSigningKeyIsRefused`, `TestASignedBackupRestoresButNoForgedSegmentOfIt`, `TestByDefaultOnlyTheOwnersFollowerMakesABackupThatRestores`, `TestABackupThatWasTakenBackByOverAMinuteIsRefused`.

**Cost.** One more secret for the follower, and one more hash of each segment.
