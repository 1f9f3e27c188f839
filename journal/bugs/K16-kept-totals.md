# K16: kept totals count too much on a bad network

**Found by** the generated histories, on seeds 34930807 and 41211348.

**How it showed.** A client that keeps its totals over a pause counted 1,321 for 916.

**Cause.** Its resume overtook the `stopped` before it. The counter learned the habit only from a `started` after a `stopped`, so a late start and the late `stopped` made a new run.

**Fix.** From level 3 a lower `stopped` whose counters have already come with a `started` shows the habit too. The first form also took a held-back `started` for that, and lost runs of a client that always says `started`.

**Cost.** Of 24,000 histories on the worse networks, the high ones fell from 211 to 197 with the first form, and lost bytes rose by about 0.01 points.

**Test.** `TestKeptTotalsOnWorseNetworks` in `internal/core/torrent`.
