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
| **A count of different downloaders** | Chosen. It bounds the sum over all of a member's downloaders, ordinary ones included. |

**Cost.** About 140 bytes in the record of a member with 32 such downloaders. Past 32 the limit holds for their sum and not for each, and only to within the count's error of 6.5%. The hash is salted with the time at which the list filled, so no fixed set of ids inflates the count.

**What is left.** The second tester of the changes to credit found that each ordinary downloader adds room for four copies, which accomplices can use. After 600 of those, 80 accomplices back 9.8 copies each on real processes, as before the fix.

Counting a downloader with a chance equal to its share of a copy was tried. Where the ordinary ones took a sixteenth of a copy, that gave 7.1 copies against 9.0. Where they took a whole small torrent, which costs the cheat no more, it gave 12 either way, so it was dropped.
No record of bounded size keeps the limit for each pair exactly. After N downloaders have backed four copies each, a further copy must be refused if it is from one of them and paid otherwise, so the record must tell every such set from every other.

Keeping every pair was then built and measured. The accomplices back 4.1 copies each, and an honest freeleech site of 200 members is paid as before over 30 days. But each pair adds 6 bytes to a record that every finding decodes, digests and encodes, and history copies.
With 600, 5,000 and 20,000 downloaders a finding takes 0.07, 0.36 and 1.3 ms, against 0.01, and nothing bounds that. A seeder of a thousand torrents would stop its member shard for over a second in each window, so it was dropped.
A table outside the record would spare that time, and would still grow for good with every pair on a site without witnesses.
Level 4 [has that table](../free-copies-by-pair.md), and `TestOrdinaryDownloadersLiftTheLimitOnFreeCopies` in `internal/core/ledger` shows it.

**Test.** `TestFreeCopiesAreCappedHoweverManyAccomplicesTakeTurns` in `internal/core/judge/v2`, and `TestManyAccomplicesInTurnDoNotLiftTheLimitOnFreeCopies` in `internal/core/score/v2`.
