# A longer interval stranded held bytes

**Found by** reading, and on real processes by the second tester of the operator's tools.

**How it showed.** A leecher reported its GiB four intervals late, and the interval was made six times as long meanwhile. Its seeder was never paid.

**Cause.** A download went to a closed period only if it came later than windows wait today. That period's windows had waited for less, so they had not foreseen it either.

**Fix.** From level 3 each period keeps the shortest wait of its windows, and a download is late by that.

A shorter interval takes hold by the clock, also through an outage, and needs no fix. Every client's turn comes within that time, so it has either heard the new interval or is retrying, as after any outage.

**Cost.** A few bytes in each period.

**Test.** `TestALongerIntervalStrandsNoHeldBytes` in `internal/core/score/v2`.
