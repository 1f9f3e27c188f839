# A late copy of a `started` hid a missing report from the next claim

**Found by** the black-box check, with a node paused for 45 s on a busy machine.

**How it showed.** Two verdicts read `plausible` before their deadline, although a report on their claims was missing.

**Cause.** An idle peer's repeated announce vouches for its counters, so the next claim begins there. A repeated `started` did so too, which put the start of the claim after the gap.
That the two were late copies is inferred, since the run kept no record: both seeders had started during the pause and stopped after it, and the node's queue of connections was over its limit.
A request that waits outside that queue has no old timestamp. The state machine gives the same verdict for that history.

**Fix.** From level 3 a repeated `started` vouches for nothing.

**A late copy of a regular idle announce** did the same. The `tracker id` settles it: nobody hears the reply to a copy, so the announce with the next bytes echoes the id of an earlier one.
From level 3 a claim that follows a repeat begins no later than that reply. This holds only for an id that is the newest to have come back, from a client that takes each new one,
since a backup URL's old id would stretch the claim over days. A forged id reaches no further back than the last change of the counters, as silence does. It costs no state.

We first thought of refusing to let a repeat vouch unless it echoes the latest reply. Two tiers of Transmission announce a moment apart, so neither would ever have vouched.

**No fix is possible for a deaf client.** Its late copy is the same request as its next announce, byte for byte. If the next one is meant, the claim must not reach back:
an idle seeder's claims would otherwise span days, and every old gap would excuse them. `TestKnownBugALateCopyOfAnIdleAnnounceHidesAGap` shows it.

**Tests.** `TestALateCopyOfAStartDoesNotShortenTheNextClaim` and `TestAClaimReachesBackToTheReplyThatItsClientLastHeard` in `internal/core/torrent`.
