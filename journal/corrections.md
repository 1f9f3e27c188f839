# Corrections and repricing

## The problem

A multiplier of 1000% stood for 21 s. `awarded` only grows, sites add its rises, and nothing could take the surplus back.

## The totals

A correction is a step in the member's history, and raises one of four sums. One signed sum for each direction would be simpler, but a consumer tells
what is new after a restore by the highest value that it has seen, and that needs totals that only grow. An account without corrections has the same bytes as before.

A site's columns may be unsigned, and the bridge delays download. So a refund can arrive before its charge. The bridge takes what is there and keeps the rest due, since cutting it off at zero would lose it.

## Finding what a period was paid

| option | why not, or why |
| --- | --- |
| Record every usage with its multiplier | It is exact to the second, but adds a stream to every delivery for a rare job, and cannot tell paid bytes from withheld ones. |
| The operator gives the right percentage, and whole windows get it | It ignores the multipliers of members and torrents, and a raise would spill over the rest of each window. |
| The same, with the wrong percentage as a bound | A torrent's double upload that has ended since lies between the two, and would be taken away. |
| Verdicts' recorded worth, against the multipliers in the audit log (chosen) | It stores nothing new, and the operator types no percentage. |

Only the last was built. For each member and torrent it takes the judged bytes around the period, less those still held or forfeited, and brings their worth within the range of the multipliers
that were meant. Where that range is one value, this is exact. Download comes from the feed's transfers in the same way.

A test runs twin sites, one with a blunder of 21 s. After repricing their figures were equal to the byte for four kinds of blunder, and within 10 bytes where most upload was withheld and then pardoned.

## What it does not do

Withheld bytes keep their wrong price, and a second run corrects them once they are paid. Correcting them at once would take from a member what it was never given.
Changing the holds' worth would have put repricing inside the judge's replay. The reply names the amount instead.

A repricing subtracts the earlier ones, and each correction carries the sums that it was worked out from. So repeats and races need no ticket for each member.
