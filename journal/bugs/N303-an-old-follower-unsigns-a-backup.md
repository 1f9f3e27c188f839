# N303: the last release's follower took the signature off a backup

**Found by** the tester of the fixes to operators' tools.

**How it showed.** After that follower had run for 3 s on a signed backup, `verify` and the new follower refused all of it.

**Cause.** It passes over the signature, and stores its next head without one.

**Fix.** A signed backup's hash of recipients has a suffix. Only followers compare that field, so the old one stops and asks for a new place. A new format version would also have kept that release from restoring.

**Test.** `TestASignedBackupIsClosedToAnEarlierReleasesFollower`.

**Cost.** Going back needs a new place for the backup. The old follower's message blames the recipients.
