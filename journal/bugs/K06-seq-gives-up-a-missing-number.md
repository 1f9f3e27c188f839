# K6: with `seq`, a missing number is given up after 64 announces

**Found by** reading the code, and shown on real processes by the tester of the core.

**How it showed.** A `stopped` with 1,000 bytes came after 40 later runs, and counted nothing.

**Cause.** Every start and stop behind a gap took one of 64 places.

**Fix.** From level 3 whole runs behind a gap are folded into their sum, so any number of them may follow. There are 256 places, which only further gaps use up. Past about a hundred open gaps the oldest is still given up, since a lost number never comes. The part of K6 without `seq` is open.

**Cost.** A peer that loses many requests has a record of up to about 6 kB.

**Tests.** `TestAMissingNumberCountsHoweverManyRunsFollowIt` in `internal/core/torrent`.
