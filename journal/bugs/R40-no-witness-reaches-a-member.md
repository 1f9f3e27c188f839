# R40: an honest member that no witness reaches is unpaid (no fix)

**Found by** the developers of the scorer, in simulation.

**How it showed.** Its claims beside a faker, and its surplus in a storm, stay held.

**Cause.** An account without the data sends the same announces, and is as silent.

**No fix is possible.** [Sharing the slack](K20-storm-cheats.md) paid such accounts 3.6 copies for one. The slow leecher with pieces of 16 MiB is still [only a lead](../untried.md).

**Test.** `TestKnownBugASeederThatNoWitnessReachesIsUnpaidBesideAFaker` and `TestKnownBugAStormHoldsTheSurplusOfMembersThatNoWitnessReaches`, which play both histories.

**Cost.** None, since nothing changed.
