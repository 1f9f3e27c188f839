# L36. An overdue announce loses its age at a split

**Found by** a developer, by reading, while the command's buffer was taken out of the request. It was not shown on real processes.

**How it could show.** An announce outlives its grace during an election, which takes an interval of a few seconds, and its torrent moves to a new shard before the next attempt. The child then took it as a fresh one, though it was up to 3 s old. Counting without `seq` may take such an announce for part of a newer run, and count too much.

**Cause.** The overdue attempt puts the expiry off and states the announce's age. `followSplit` kept the later expiry, but sent the bytes of the first attempt, which state none.

**Fix.** One function encodes every attempt, and the request remembers that it is overdue. That costs nothing.

**Test.** `TestAnOverdueAnnounceStatesItsAgeToTheChildOfASplit` in `internal/frontend`.
