# N166: peers stay active after a restore, and snatches appear

**Found by.** The tester of the bridges' fixes, on two of six new seeds of the connectors' load under faults (7162 and 7166, with a restore and clients that stop).

**How it showed.** The site kept peers active that had stopped, and had a few snatches that no client made. The fifth release fails the same comparisons on seed 7162.

**Cause.** The restore lost a leecher's `stopped`. Its member later started as a seeder, which looks like a client that finished and restarted without a word.

**Fix.** If the leecher was last heard before a restore, and the new peer has downloaded nothing, there is no snatch. Its token stays too. At first that ended, since the download may have finished, and seed 7101 then had a spent token without a snatch. A site that heard of a real snatch has ended the token already.

A peer whose `stopped` only the lost cluster heard is like one that has crashed, and stays active until it lapses. That is part of what a restore loses, and was not changed.

**Test.** `TestASeederThatStartsAfterARestoreMakesNoSnatch`.

**Cost.** A client that did finish and restart between the backup and the restore makes no snatch in the restored cluster.

**Open.** `TestKnownBugADownloadThatFinishedJustAfterABackupMakesNoSnatch` shows that cost, and `TestKnownBugAPeerThatStoppedAfterABackupIsListedAgain` the listing.

**Twins.** `restore_twins_test.go` plays both histories of each, and the restored shards are equal byte for byte. Unlisting every peer at a restore was rejected: it would be wrong for all that still run, and cost them an interval of seeding time.

## With a bridge

**How it showed.** On seed 7101, with a split, an upgrade and a restore, 58 of 96 members kept an active peer on the site. The restored cluster's rows even overwrote the site's own record of their stops.

**Fix.** A row of peer changes says `from_backup` until its peer announces again. The bridge compares those with the site's rows, and names the ones that ended later in `POST /v1/ended-peers`. The shard unlists only a peer that it has not heard since the restore, so a late or wrong call cannot undo an announce.

A `peer` line of an import was the first idea. It would also have made bases for unknown peers, and let a repeated import unlist live ones. On UNIT3D an inactive row is not enough, since the site's own job makes every peer inactive in an outage of two hours. That job leaves `visible` set, and a tracker does not.

**What that left.** On seeds 7101, 7162 and 7166, 2, 3 and 2 members kept a peer. These stopped just before the cluster was lost, which the bridge had not read: in a run that timed them, 0.12 to 0.22 s before. No survivor has heard of those stops, so this is the twin above, and they lapse. The run therefore passes reliably only if it waits for that, or if no client stops.

The first two seeds also had 2 and 1 unspent tokens, which were no twins: see [N550](N550-download-that-a-restore-lost-whole.md).

**Tests.** `TestAStopThatOnlyTheSiteRemembersOutlastsARestore` and `TestALostStopEndsOnlyAPeerThatHasNotBeenHeardSinceTheRestore`.

**Cost.** One more route and command. After a restore, each page of peers takes one more query. A row that the site has deleted meanwhile proves nothing, so that peer is listed until it lapses.
