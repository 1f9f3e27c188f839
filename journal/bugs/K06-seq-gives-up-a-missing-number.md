# K6: with `seq`, a missing number is given up after 64 announces

**Found by** reading the code, and shown on real processes by the tester of the core.

**How it showed.** A `stopped` with 1,000 bytes came after 40 later runs, and counted nothing.

**Cause.** Every start and stop behind a gap took one of 64 places.

**Fix.** From level 3 whole runs behind a gap are folded into their sum, so any number of them may follow. There are 256 places, which only further gaps use up. Past about a hundred open gaps the oldest is still given up, since a lost number never comes. The part of K6 without `seq` is open.

**Cost.** A peer that loses many requests has a record of up to about 6 kB.

**Tests.** `TestAMissingNumberCountsHoweverManyRunsFollowIt` in `internal/core/torrent`.

**Second fix.** The oldest gap was given up even if all the later ones lay in mid-run, where a missing number hardly ever adds a byte. Those now go first, and there are 512 places,
so the newest 256 are as safe as before. A `stopped` counts after 2,000 such gaps (`TestDisturbedRunsWithoutTrackerIDs`). The record can reach about 12 kB.
Hundreds of missing starts or stops still push out the oldest, since each needs its own state in a bounded record: `TestKnownBugAMissingNumberIsGivenUpAfterHundredsOfOthers`.
