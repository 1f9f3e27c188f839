# A late copy of a `started` hid a missing report from the next claim

**Found by** the black-box check, with a node paused for 45 s on a busy machine.

**How it showed.** Two verdicts read `plausible` before their deadline, although a report on their claims was missing.

**Cause.** An idle peer's repeated announce vouches for its counters, so the next claim begins there. A repeated `started` did so too, which put the start of the claim after the gap.
That the two were late copies is inferred, since the run kept no record: both seeders had started during the pause and stopped after it, and the node's queue of connections was over its limit.
A request that waits outside that queue has no old timestamp. The state machine gives the same verdict for that history.

**Fix.** From level 3 a repeated `started` vouches for nothing.

**What is left.** A late copy of a regular idle announce is the same request as the next one, and comes when one is expected. If the next one is meant, the claim must not reach back:
an idle seeder's claims would otherwise span days, and every old gap would excuse them. `TestKnownBugALateCopyOfAnIdleAnnounceHidesAGap` shows it.

**Test.** `TestALateCopyOfAStartDoesNotShortenTheNextClaim` in `internal/core/torrent`.
