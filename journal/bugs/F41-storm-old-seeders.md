# In a storm without witnesses, seeders after the first 16 got nothing

**Found by** the tester of verdicts and credit.

**How it showed.** 24 of 40 honest seeders were paid 0% when a tenth of the leechers went silent.

**Cause.** A seeder that had neither downloaded nor served a witness was ruled a faker, even where no witness could have asked.

**Fix.** That rule applies only where witnesses can audit the torrent. Elsewhere the regression judges such seeders. Judging the early ones by the fixed rules alone was tried, and paid them 53% in `storm-revived` against 97%. Leaving such seeders out of the fit paid them 19% against 66%, with 3,000 members. So in a large storm with a gap of a tenth they still lose more than its share, since nothing measures their lines.

**Cost.** In `storm-unwatched` with 2,000 members, honest credit fell from 96.5 to 95.1%, and the inflaters' fake bytes paid from 17.1 to 13.5%. With 6,000 members it fell from 96.8 to 93.3%, which misses the target of 95%.

**Test.** `TestAStormWithoutWitnessesPaysEverySeeder` in `internal/offline/evaluate`. Level 2 pays the seeders 30% there.

**Still open.** `TestKnownBugALargeStormWithoutWitnessesShortsItsSeeders` plays a quarter of a day with 3,000 members, in which the seeders get 80%.
