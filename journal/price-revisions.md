# Letting bytes name the change that priced them

A repricing worked out from times and equal multipliers which bytes had been mistaken. Three known bugs came of that. A change 30 s before a blunder left 3 MiB charged where 1 was right. Late upload at a promotion's price ended at 9 MiB for 7, or at 7 for 9. Bytes that counted after a repricing also kept their price until staff repeated it.

From feature level 6 the site, each member and each torrent know the number of the audit log's last edit of their multipliers. An announce takes the highest of the three along, and its offers, claims, verdict and bill keep it. The directory rewinds the three to that number, once as they were and once without the mistaken values.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| question | option | why |
| --- | --- | --- |
| What is the name? | The directory's latest edit of any price | It needs no field in a row. But each new freeleech torrent would then part every peer's claims, and fill the three places that a peer has for waiting bytes. |
| | The time of the change | It needs no table from times to numbers, but takes seven bytes, and two changes can share a millisecond. |
| | The latest edit of the pair's own three rows (chosen) | It changes only when the pair's price can. |
| Where does upload keep it? | Only in the window's recorded inputs | They expire, their shard must be up, and a repricing would read every later window. |
| | In bills, as download does | That is about 30 bytes for each announce of a seeder, for good. |
| | In the finding (chosen) | It is about three bytes of a packed step, and a repricing reads the history anyway. |
| Who corrects late bytes? | The member shard, from a table of right prices | A bad import can have a million mistaken rows. |
| | The round of automatic actions, for members that the shard has marked (chosen) | The shard keeps only a range of numbers for each repricing. |

A change that was meant, and falls inside a blunder, would be named for ever, and so mark its members for ever. A repricing therefore moves the site's number past its period.

## What was meant

A mistaken value gives way to the one from before the period, field by field. A row that came with a mistake gets the value that it ended the period with.
Level 5 took the nearest of the values before and after, so 100, 1000, 200 was repriced to 200. It is now 100, which is what the documents always said.

Two periods may now lie next to each other. Level 5 demanded one that covered both, which cancelled any promotion between them.

## The twin

`TestRepricedSitesEndLikeTwinsWithoutTheirBlunders` gives two sites the same announces, and only one the blunders. Each of 30 histories has three blunders of two multipliers, a true change inside each, resumes, and in a third of them withheld upload. Repricings come at random, mostly before the bytes have counted. The sites agree to 32 bytes, which is rounding, before and after a pardon.

Its first form failed on two seeds, with four changes in two minutes while a deaf client's bytes waited. A peer keeps three prices for such bytes, as it always has, and the fourth replaces the third. The test now changes less often. It also showed that a change which left the price as it was could take one of those places, so a full list first joins two that differ only in their name.

On three real nodes, 60 pairs made 10,380 announces through two blunders of 1000% upload and 300% download. Each was repriced at once, before its verdicts, and a node was killed during and after each. The repricings took back 15,480 MiB and refunded 2,576, all 120 totals ended exact, and replay agreed.

## Costs

An announce has one to three more bytes in the log, and a flag that had room. The number fits in the padding of a claim, a usage and a torrent's row, and adds 8 bytes to a member's. A peer keeps it only while bytes wait. A site that has never changed a multiplier stores none. The time that this adds to an announce was not measured.

## What stays

Bytes that were priced below level 6 have no name, and a repeat must see the same past as the first run. So the guesses remain in `api/reprice/*_level5.go`, and run only for a period that began before the switch.
A hidden download is charged at the lowest multiplier of its announces, and names the first that had it. If a mistake hid a still lower one, that is not found.
