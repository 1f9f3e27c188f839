# Corrections and repricing

From feature level 6, [bytes name their price](price-revisions.md), which supersedes "Finding what a period was paid".

## The problem

A multiplier of 1000% stood for 21 s. `awarded` only grows, sites add its rises, and nothing could take the surplus back.

## The totals

A correction is a step in the member's history, and raises one of four sums. One signed sum for each direction would be simpler, but
promise 4 is about totals that only grow. An account without corrections has the same bytes as before.

A site's columns may be unsigned, and the bridge delays download. So a refund can arrive before its charge. The bridge takes what is there and keeps the rest due, since cutting it off at zero would lose it.

The bridge at first kept the highest sums that it had seen, as it does for credit. That was wrong. Clients report lost bytes again after a restore, but nobody repeats a lost correction,
so the next one would have been swallowed as its repeat. The bridge now follows the sums down as well.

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
On three real nodes, 40 members announced up to ten times a second each through 6 s of 1000% upload and 300% download, during which one node was killed. Repricing took back 522 MB and 116 MB, and left all 40 exact.

## What it does not do

Withheld bytes keep their wrong price, and a second run corrects them once they are paid. From feature level 5 that run [is automatic](bugs/R63-withheld-upload-keeps-a-mistaken-price.md). Correcting them at once would take from a member what it was never given.
Changing the holds' worth would have put repricing inside the judge's replay. The reply names the amount instead.

A repricing subtracts the earlier ones, and each correction carries the sums that it was worked out from. So repeats and races need no ticket for each member.

## A repeat must see the same past

Since a repricing subtracts the earlier ones, anything that changes its view of the past becomes a wrong correction. A tester found four such things.

| what happened | effect, where 17 MiB was the right correction | now |
| --- | --- | --- |
| A torrent with double upload was deleted and uploaded again, which reset its multipliers without an edit | A repeat took another 18 MiB. | That is an edit. |
| The interval was lengthened and a promotion began, so the margin grew to include it | A repeat gave all 17 MiB back. | The margin comes from the intervals of the period itself. |
| The member was erased, with its old values | The same. | Erased members are left out. |
| A promotion ended just before the switch to level 4, so no edit shows it | In another test, the promotion's 2 MiB were taken too. | Windows from before the switch are left out. |
