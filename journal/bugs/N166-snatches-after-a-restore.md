# N166: peers stay active after a restore, and snatches appear

**Found by.** The tester of the bridges' fixes, on two of six new seeds of the connectors' load under faults (7162 and 7166, with a restore and clients that stop).

**How it showed.** The site kept peers active that had stopped, and had a few snatches that no client made. The fifth release fails the same comparisons on seed 7162.

**Cause.** The restore lost a leecher's `stopped`. Its member later started as a seeder, which looks like a client that finished and restarted without a word.

**Fix.** If the leecher was last heard before a restore, and the new peer has downloaded nothing, there is no snatch. Its token stays too. At first that ended, since the download may have finished, and seed 7101 then had a spent token without a snatch. A site that heard of a real snatch has ended the token already.

A peer whose `stopped` only the lost cluster heard is like one that has crashed, and stays active until it lapses. That is part of what a restore loses, and was not changed.

**Test.** `TestASeederThatStartsAfterARestoreMakesNoSnatch`.

**Cost.** A client that did finish and restart between the backup and the restore makes no snatch in the restored cluster.

**Open.** `TestKnownBugADownloadThatFinishedJustAfterABackupMakesNoSnatch` shows that cost, and `TestKnownBugAPeerThatStoppedAfterABackupIsListedAgain` the listing.

**Twins.** `restore_twins_test.go` plays both histories of each, and the restored shards are equal byte for byte. Unlisting every peer at a restore was rejected: it would be wrong for all that still run, and cost them an interval of seeding time. A site's table knows of most lost stops, and a new call could pass those on. That was not built, and would still miss the last second's.
