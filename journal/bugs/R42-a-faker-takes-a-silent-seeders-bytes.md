# R42: a faker takes a silent seeder's bytes (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** A faker whose claim fits is paid the copy of a seeder that crashed. If the seeder reports late, both are held.

**Cause.** An honest seeder beside an idle one sends the same.

**No fix.** The tie has the safe answer. The crash has the unsafe one, but the alternative is to hold every newcomer's claim for good once any seeder vanishes. [A wider wait](../rivals.md#the-wait) already left 70% of an honest member's claims held.

**Test.** `TestKnownBugAFakerTakesTheCopyOfASeederThatCrashed` and `TestKnownBugAFakersEqualClaimHoldsALateSeedersCopy`, which play both histories.

**Cost.** None, since nothing changed.
