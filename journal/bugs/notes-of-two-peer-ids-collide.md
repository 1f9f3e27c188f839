# Past the quota, the notes of two peer ids can collide (open)

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** A replay counts again, for 330 MiB of 300, as in the release 79328b7.

**Cause.** A record finds its notes of former peers by a hash of 31 bits.

**What was tried.** Nothing. A wider key changes the format of the history.

**Test.** `TestKnownBugNotesOfTwoPeerIDsCanCollidePastTheQuota` in `internal/core/torrent`.
