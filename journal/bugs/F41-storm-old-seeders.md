# In a storm without witnesses, seeders after the first 16 got nothing

**Found by** the tester of verdicts and credit.

**How it showed.** 24 of 40 honest seeders were paid 0% when a tenth of the leechers went silent.

**Cause.** A seeder that had neither downloaded nor served a witness was ruled a faker, even where no witness could have asked.

**Fix.** That rule applies only where witnesses can audit the torrent. Elsewhere the regression judges such seeders. Judging the early ones by the fixed rules alone was tried, and paid them 53% in `storm-revived` against 97%. Leaving such seeders out of the fit paid them 19% against 66%, with 3,000 members. So in a large storm with a gap of a tenth they still lose more than its share, since nothing measures their lines.

**Cost.** In `storm-unwatched` with 2,000 members, honest credit fell from 96.5 to 95.1%, and the inflaters' fake bytes paid from 17.1 to 13.5%. With 6,000 members it fell from 96.8 to 93.3%, which misses the target of 95%.

**Test.** `TestAStormWithoutWitnessesPaysEverySeeder` in `internal/offline/evaluate`. Level 2 pays the seeders 30% there.

**That cost was won back.** Fakers had joined the group from which the crowd learns its prior, and raised its odds of the largest factors. Seeders now learn from the crowd, and the crowd not from them. These are seeds 43000 to 43004.

| | `storm-unwatched`: honest, inflaters, fakers | old seeders in `storm-revived` |
| --- | --- | --- |
| Level 2 | 96.9, 13.1, 3.8% | not run |
| One prior | 93.8, 10.8, 5.1% | 74% |
| A prior for seeders alone | 96.7, 12.5, 4.8% | 35% |
| The same, and seeders are left out of the fit | 96.6, 12.6, 5.1% | 34% |
| **Seeders also learn from the crowd** | 97.0, 12.8, 5.0% | 80% |

On the new seeds 46000 to 46004 honest credit went from 94.1 to 97.7%, inflaters' fake bytes from 10.4 to 12.9%, and fakers' from 4.2 to 3.7%. `TestFakersDoNotSpoilThePriorOfAStormWithoutWitnesses` shows it.

**The rest cannot be fixed without witnesses.** In one history a tenth of the leechers hide their downloads, and the seeders are honest. In another those leechers are puppets with no data, and the seeders invent that tenth.
Every announce is the same. The first needs the gap shared evenly, and the second needs the seeders to bear all of it, or they are paid from the crowd's bytes.

**Still open.** `TestKnownBugALargeStormWithoutWitnessesShortsItsSeeders` plays a quarter of a day with 3,000 members, in which the seeders get 80%.
