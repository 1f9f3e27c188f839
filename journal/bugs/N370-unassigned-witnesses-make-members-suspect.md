# N370: upload to a witness that nobody assigned made honest members suspect

**Found by** [a soak for R77](R77-R78-memory-under-lasting-load.md), which had no overload and ended with 8 of 2,400 members suspect.

**How it showed.** One node with windows of 2 s took 12,000 peers and 400 of the benchmark's witnesses for five minutes, and ended with 15 suspects. With 16 witnesses there was one, whose twelve claims were all pieces for a witness.

**Causes.** There were two. [N371](N371-benchmark-claims-unreported-pieces.md) is the load's own. The other is that the benchmark's witnesses join with no assignment, which the API allows.
Such a stay pays nobody, and only explained its sender's bytes. Those still counted toward a newcomer's eight windows of held claims. Beside a leecher they also opened a gap, which counted against every uploader.

The benchmark's test of its own honesty missed this, since a backtest with no assignments takes every stay for assigned. With a cluster's rule, 26 of 400 members were suspect at some time in 150 windows, with every report on time.

**Fix.** From level 5, bytes that such a stay got explain their period's gap. A gap that they account for lowers no belief and links no partners, and its claims add nothing to a run of held ones. The stay still backs nothing.

**What failed.** Sparing only the run of held claims left 5 of the 26. Explaining the gap too left none, but one on another seed, whose belief had been ruined so that 2 MB of rounding was enough.
Counting the bytes as an ordinary excuse released only 4% of what was held, and would have let the allowance pay on a machine's word after an outage, so it was not kept.

**Result.** Five backtests of 200 windows had no suspect at any time. The five minutes on a real node had none, with both fixes.

**Tests.** `TestAnUnassignedSessionClearsOnlyTheClaimsThatItGot` in `internal/core/score/v2`, and `TestTheWitnessesMakeNobodySuspectOnACluster` in `internal/load/bench`.

**Cost.** A new reason for a hold. A lying machine can keep an accomplice from turning suspect, within its quota of such stays, though it backs none of those bytes.
Such a gap still holds more than the witness took: a seeder with no record and no good piece had nine tenths of its upload held beside one. Lanternhold's own witnesses join only when assigned.
