# Many accomplices in turn lifted the limit on free copies

**Found by** simulation.

**How it showed.** With 80 accomplices in turn and no witnesses, each one's free downloads backed 6.6 copies in eight rounds, against a limit of four.

**Cause.** The judge remembers 32 downloaders for each uploader, and one that it has forgotten starts again from nothing.

**Fix.** From level 3, a record whose list is full also counts its different downloaders, in a HyperLogLog of 128 bytes. All of them together back at most four copies for each one counted. An honest uploader's downloaders back about one each, so it is never near that.

| option | verdict |
| --- | --- |
| A longer list | It only sets how many accomplices are needed. |
| Every pair | Unbounded, and every finding encodes the record. |
| Sums in hashed buckets | An honest seeder's many downloaders fill them. |
| A sample by hash, whose excess stands for the rest | Accomplices who come once dilute it, and one friend in the sample holds strangers' bytes. |
| **A count of different downloaders** | Chosen. It bounds the ring's gain whatever the order. |

**Cost.** About 140 bytes in the record of a member with 32 such downloaders. Past 32 the limit holds for their sum and not for each, and only to within the count's error of 6.5%. The hash is salted with the time at which the list filled, so no fixed set of ids inflates the count.

**Test.** `TestFreeCopiesAreCappedHoweverManyAccomplicesTakeTurns` in `internal/core/judge/v2`, and `TestManyAccomplicesInTurnDoNotLiftTheLimitOnFreeCopies` in `internal/core/score/v2`.
