# Transmission was miscounted across the switch to level 3 (partly open)

**Found by** following a lead of the fourth tester of the operator's tools, who saw one low total of Transmission across an upgrade from 79328b7. Its record is lost, so we cannot say that it was this.

**How it showed.** We put the switch at a random place in generated histories, and looked for those that level 2 alone counts exactly. No real client was run. Of 3,000 histories of each kind:

| Transmission has | level 2 alone | across the switch | now |
| --- | --- | --- | --- |
| one URL, two tiers, or a backup URL that it does not need | exact | exact | exact |
| a second tier that is 8 s slower | 1 high | 20 high | exact |
| a backup URL, and keeps failing over | exact | 36 low | 36 low |
| the same under one name | exact | 82 low | 82 low |
| two tiers, of which one keeps failing | 1,064 high | 688 high, 8 of them exact at level 2 | the same |

## A slow tier

**Cause.** The switch came between the two tiers' reports of one pause. Version 3 resumes under a new peer id, so its chain began with a start and seemed to know the whole launch. The slow `stopped` passed for the end of the next run.

**Fix.** Before a chain's first pause, a repeated `stopped` with bytes that it never counted is of the time before it.

**Test.** `TestTransmissionsTiersCountOnceAcrossTheSwitchOfLevel` in `internal/core/torrent`.

## A failover soon after the switch

**Cause.** A chain tells a backup URL from a second tier by the starts of the launch, and level 2 kept no trace of those. Until the second pause it allows for either, and [doubt takes the lower total](failover-loses-a-run.md).
Level 2 took each such URL for a backup, which is why it counts a third of the histories with a failing tier too high.

| tried | fewer low | more high |
| --- | --- | --- |
| End the doubt at the first resume | 38 | 146 |
| Have no doubt where all URLs have one name | 65 | 243 |

Both were run over the kinds above and those with trouble, edits and added URLs, and neither was kept. Without any ids the plain failovers still had 20 low, and the failing tiers 737 high.

**Test.** `TestKnownBugAFailoverSoonAfterTheSwitchOfLevelLosesBytes`, expected to fail.
