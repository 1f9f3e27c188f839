# A leecher that went on in silence made its seeder suspect

**Found by** the third tester of real clients.

**How it showed.** A leecher announced, lost the tracker, and went on downloading at 4 or 8 kB/s. Six of twenty seeders with a record and passed audits turned suspect, the first after 36 intervals.

**Cause.** A silent leecher excuses two intervals at its last rate, once, and is then forgotten. All later bytes were unexplained.

**Fix.** From level 3 a swarm sums the rates of the silent leechers that it forgets, until they would have finished. Twice that rate explains held bytes. It excuses no gap and pays nothing.
Keeping each such leecher until then was weighed, but a storm has thousands.

**Cost.** A few bytes in such a swarm's state. An accomplice can keep an established faker from suspicion this way, as it already could by letting `left` fall.

We followed a lead that a seeder with one backed claim and 150 unbacked ones stays `good`. In 54 hand-written histories that happened only where the leecher had gone silent with bytes left, which is this cost.
Wherever the leecher had stopped or finished, the seeder turned suspect.

**Test.** `TestALeecherThatGoesOnInSilenceMakesNoEstablishedSeederSuspect` in `internal/core/score/v2`.

**A leecher that speeds up.** The tester's script still made one seeder of eight suspect, which was not traced. A leecher that reported far less than its later rate does that.
So what such leechers still lack now explains held bytes at any rate, once. Explaining pays nothing, and an accomplice gains at most a copy's worth of good standing by it.
On 400 members and seeds 211000 to 211004 without audits, `vanishing` beside `ring`, `fakers`, `fakers-weighted` and `triplers` flagged and paid exactly as before. The same test has this case.
