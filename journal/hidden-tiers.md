# Tiers that this tracker cannot see

**Problem.** Three known bugs counted a Transmission too high. In each a tier is hidden: it has another's name, another tracker answers it, or it has been replaced.

**Decision.** Where a request gives such a tier away, nothing is added to the `stopped` before it (`proof/hidden.go`). Where the requests are those of a plain history, a test shows that twin.
The rules were measured together, though each concerns other requests.

| Bug | Change | Result |
| --- | --- | --- |
| Another tracker in a tier | An announce at another URL goes on from a `stopped` only if some tier has resumed here | The known history is exact. The model had 275 of 100,000 too high, and has 188. **It stays a known bug.** |
| Two tiers under one name | Version 3 adds nothing under a peer id that has started and then stopped | 210 of 130 count, where 240 did. The twin of the first four requests has moved 210, and a count never falls. Other histories of this kind were not shown to have twins. |
| A replaced tier in the opening | None | Two plain runs send the same requests, so 22 of 12 is a limit of the axiom Opening. |

In 500 histories each of backup URLs, edits and every kind of change, 77, 87 and 134 were low both before and after.
Dropping the axioms Tiers and Origins would cure the first bug, [at four times the loss with backup URLs](courses-of-the-announcer.md).

## Deaf partial seeds

The 48 recordings of Transmission were replayed without ids, with `paused` for every event but `stopped`.

| Exact replays | Level 3 | Level 4 |
| --- | --- | --- |
| At an interval of 6 s | 41 | 43 |
| Stretched to 30 min | 43 | 46 |
| At real pace, with an interval of 30 min | 41 | 21 |

So the loss is in runs that are seconds apart. We guessed that the doubt of a replaced tier caused it. Such a tier has only one request under way, so we took a `stopped` for no retry if it repeats an awaited `paused`.
That changed no total in the last row, and we did not trace why. It is on `alternative/awaited-paused`.
Letting a `paused` with zeros begin the opening was not tried, since it would extend the third bug to partial seeds. The oracle has no `paused`, so these losses have no proven twin.

## A bound for each history

Generated tiers could lose 4% together, and deaf clients their `crossedBytes`. Both checks remain. Each default history of tiers, and each other one without delays or losses, must now also be exact
or keep to its line in `torrent/testdata/history-bounds.txt`. Those 814 losses are measured, and are no twins.
The generated and rare histories run at level 2 again. Four rare ones are too high there, and have a line each in place of the release's search for imitations.
