# Transmission lost a run at a failover or a change of its URLs

**Found by** the tester of [the tracker id](../tracker-id.md), with stock Transmission, before any release had it. The release 79328b7 counts four of the five exactly.

**How it showed.** About 4 of 8 MiB counted. In each case an announce was measured from an old id or an old head, and lay below the mark.

| case | cause | fix |
| --- | --- | --- |
| One lost reply, and later failovers | The retry at the backup was taken for a second tier, for good. | It only makes the chain unsure. An announce whose own line falls short of the mark still follows the head. |
| `http` and `https` under one name | Both have one hash. | An old id that has never come back is a sleeping URL's, whatever the hash. |
| A URL is edited and edited back | Its old head was used. | A start without an id ends its URL's head, or resumes from the mark. |
| URLs change in a pause and again | The start in between left the head alone. | It advances the head. |
| Only a `stopped` goes to the backup | The old id was still the newest that had come back. | An id is old once a head is newer. |

The test of tiers had let any low total pass for a client with a backup URL, which hid two of these. It now excuses only a history that the generator marks:
a stop with no start heard since the last, a lost reply to a start or to a URL without an id, or two URLs heard at once. Under a fifth of lost requests and replies that is still 42% of them,
though 1% are low. It also has failovers without losses, one name, edits back, and changes in pauses.

**Wrong guesses.**

- That a retry takes 20 s. The client moves to its backup in half a second, so the first fix passed our generator and failed with the real client.
- That only a `stopped` with the newest id marks a pause. One at the backup does too, as the real client showed.
- That its `downloaded` may dip. It never does, and allowing for it left ids with an old run's download.

**What is left.** While the chain is unsure, a `stopped` with enough bytes may be a second tier's that carries the earlier runs, and counts as that.
Two tiers whose second is down at a pause send the same. That is `TestKnownBugABackupURLThatMayBeASecondTierLosesBytes`, and about one history in 2,000 of failovers under one name was low.
[A later fix](../campaign-failures.md#the-fixes) left one in 5,000.

**Cost.** A Transmission's record keeps the times of up to six ids.

**Tests.** `TestGeneratedHistoriesOfTiersWithTrackerIDs`, `TestALostReplySpoilsNoLaterFailover` and `TestALostReplySpoilsNoReturnInMidRun` in `internal/core/torrent`.
