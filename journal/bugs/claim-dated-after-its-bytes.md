# A claim is dated after its bytes moved, so the seeder is never paid

**Found by** the tester of the core.

**How it showed.** After a late copy of an idle announce, an overtaken `stopped` or a change of port, the seeder was paid 4 of 1,028 MiB with exact books.

**Cause.** A claim began at the last announce that vouched for the counters. That could be a copy, or one that had overtaken the claim's own.

**Fix.** From level 3 an overtaken announce's claim reaches back an interval and a grace, and held bytes keep their span. A regular announce that comes early after a repeat reaches back an interval.

Doing that for `stopped` and `completed` too cut one simulated site's honest credit from 83% to 74%, so those are left to the scorer's rule for claims with an event.

**Cost.** Such claims can be backed by downloads up to an interval older. The scenario `audits` shows one.

**Tests.** `TestAClaimSpansTheTimeInWhichItsBytesMoved` in `internal/core/torrent`.
