# Small honest seeders got nothing where the books were exact

**Found by** the second tester of the changes to credit. The last fix of K29 caused it.

**How it showed.** Twenty new seeders each sent 1% of a swarm's traffic, and left before a witness had a piece. They were paid nothing, with the false reason that downloads were missing. The same change left an honest late seeder unpaid beside a known faker, and a valid test was weakened to let it in.

**Cause.** A claim within the timing error waited for a piece at every age. And a known faker's unpaid claim counted among "the others' claims", which left the late seeder nothing.

**Fix.** Such a claim waits until age 8, with a reason of its own that adds to no streak. It waits on only if other evidence gives its member a chance of over 5% of being a faker. A known faker's unpaid claim takes nothing from what is left for others. The tester's script pays 99.3 and 100%.

These are the options, on 400 members for a day, seeds 61000 to 61004.

| a closed period's timing error holds a claim | fake bytes paid in `gleaners` | |
| --- | --- | --- |
| always | 6.9% | The bug. |
| never | 26% | |
| only if the member is doubtful | 25% | |
| until age 8, then if an audit failed | 25% | |
| until age 8, then if either | 8.3% | One run of the script paid only 92.5%. |
| until age 8, then if doubtful | 8.3% | The wait made a steady small seeder suspect for a while. |
| **the same, outside the streak** | not run again on these seeds | Chosen. |

**Cost.** On the new seeds 63000 to 63024, `gleaners` are paid 8.0% against 3.2%, and 14 of 50 are suspect against 25. `fakers-excused` are paid 20% against 15%. Members with a blocklist have 98.2% against 98.4%, and none of 300 is suspect against two. The ordinary members of `hard` have 95.2% against 95.4%.
Single runs vary widely, since any change draws other audits: on seed 62002 the members with a blocklist had 60% against 94%, which was not traced. A small honest seeder that no witness meets is paid eight intervals late.

**Test.** `TestASmallSeederThatNoWitnessHasMetIsPaidWhereTheBooksAreExact`, and `TestAKnownFakerLeavesALateSeederItsBacking` as it first was, in `internal/core/score/v2`.

**That held only where the books are exact**, as the tester of this fix showed. With an innocent gap of 2%, such seeders were paid 5 to 17%, and 73% where a quarter of the leechers were killed. The release pays 98 to 99%.
The whole gap was taken off each small claim, at every age. [Who gets the slack](../who-gets-the-slack.md) has the fix, which also moved the age to 12.
