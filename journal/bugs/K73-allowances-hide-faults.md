# K73: an allowance for an imitation could hide another fault

**Found by** the reviewer of the tests.

**How it showed.** By reading: a history with an imitation might count high by the imitated runs' bytes, whatever caused the excess.

**Fix.** Each allowance names the arrival that made it. A history that uses one is played again without those arrivals, and must then not be high at all.

**What is left.** A fault that shows only beside an imitation is still bounded by the allowance alone.

**Test.** `checkHistory` in `internal/core/torrent`.
