# R20: Transmission loses bytes around a change of URLs

**Found by.** The generated histories of tiers.

**How it showed.** Of 2,000 new histories with edits, 328 are low at level 5, by 0.26% of upload, and 11 at level 3. With a backup URL it is 379, by 0.65%, against 3.

**Cause.** A request at another URL may be a further tier's, whose counter can have begun at any time.

**Attempt.** It is open, and [R9's fix](R09-another-tracker-in-a-tier.md) added to it. Three remedies were tried without joins between URLs.

| Remedy | Result |
| --- | --- |
| A `started` from zero shows that its `stopped` held no later bytes | 16 fewer of 400 edited histories were low, but 23 of 30,000 modelled ones were too high. With a pause of over a patience, 4 fewer were low and 2 too high. |
| Keep a pause's total when another line stops | It gained nothing. |
| A fall under a newer peer id follows all of the older id's run | It mended 2 of 900, which was not worth a rule. |

The search of the announcer's steps then found a twin for 123 of the 531 low default histories of tiers, which are now in `history-twins.txt`. It does not know `left`, and was not asked about deaf clients.
Of the rest that we read, most are an edit within a patience of the last announce. Those could be counted if no tier were ever added while a reply is under way.

**Test.** `TestKnownBugTransmissionLosesBytesAroundAChangeOfURLs`.
