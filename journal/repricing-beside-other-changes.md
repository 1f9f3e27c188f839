# Repricing upload beside other changes

[Superseded](price-revisions.md) for bytes that are priced from feature level 6.

A verdict has one worth for all that a member claimed on a torrent in a window. With a promotion or a second blunder nearby, that worth does not say which bytes had which multiplier.
That caused [N732](bugs/N732-two-repricings-correct-late-upload-twice.md), and the rests of [N691](bugs/N691-bytes-that-count-late-miss-their-repricing.md) and [R63](bugs/R63-withheld-upload-keeps-a-mistaken-price.md). It also let a blunder take away an earlier promotion's late upload (N810), which we found by reading: 7 MiB were left of 9.

| option | why |
| --- | --- |
| Bring the worth within the range of all other multipliers | It was built first. Two repricings both correct one claim. |
| Correct a late claim only if nothing else changed | It was built second. Any promotion within three days leaves late upload uncorrected. |
| Let each correction name the claims that it has mended | It changes the history's format, and mends only N732. |
| Compare upload with the multipliers from just before its window, as download is | Upload has no date, so a promotion's late upload would be lost. |
| Read the window's recorded claims | Chosen. They already keep each multiplier's bytes apart, so nothing new is stored. |

The directory gives a pair's prices as spans of time, each with what was meant. A recorded claim belongs to the nearest span with its price, which is the same for every repricing.
Inputs are read only for a pair that had both a mistaken price and another change, and only if the verdict's worth is not that of its window's one price. Otherwise a promotion after a sitewide blunder would have had three days of windows read.

A seeded test puts two blunders among four promotions, minutes apart. All of 150 seeds end exact to the byte, and the test keeps eight.

## Wrong guesses

- Spans were first ordered by time, which lost those that stood for under a millisecond. They now go by the audit log's order.
- We thought that a recorded claim was one announce. Quick announces at one price are joined, so a claim that also overlaps a meant span with its price is left alone.

## Costs

A repricing asks the directory once more for each member. Beside another change it needs the torrent shards, holds a place among the large reads, and keeps those windows' uploads in memory. None of that was timed.
Inputs expire after 180 days by default. The worth alone then decides again, and a repeat gives nothing back (`TestARepeatGivesNothingBackOnceItsWindowsInputsHaveExpired`).
