# The switch to level 3 holds the upload of those who have left a storm

**Found by** the tester of the storm's tours, with 400 honest members and an upgrade during the storm.

**How it showed.** Members that had seeded for an interval and stopped were paid 47 and 61%, and those that had vanished nothing. A cluster that stayed at level 2 paid both in full.

**Cause.** Level 3 holds a surplus until a tour has had a piece. It did so in a storm whose members had left before there were tours. Level 2 also leaves charged downloads unnamed, so all their upload passed for a surplus.

**A first attempt** took each member's own total where much of the download was unnamed. That paid the two groups 90 and 70%, and still held the surpluses that nobody had asked about.

**Fix.** The shard notes whether a storm began at level 3, and each window's inputs say so. Only then does a downloader need a piece. The scorer cannot tell by itself, since a storm's first window may be sealed after the switch.

**Cost.** In a storm that is under way at the switch, an account that invents a download gains what it does at level 2. Level 3's inputs and snapshots have one more flag for each storm.

**Tests.** `TestTheSwitchToLevel3HoldsNoUploadOfAStormThatHadNoTours` in `internal/core/score/v2` replaces the test of the first attempt, which wanted only the download paid, and fails without the fix.
`TestAStormIsTouredOnlyIfItBeganAtLevel3` in `internal/core/torrent` follows the flag through a restart.
