# R41: a storm's old seeders bore its hidden downloads (fixed in part)

**Found by** the developers of the scorer, in simulation.

**How it showed.** Where a tenth of the leechers hid their downloads and no witness went, old seeders got 81% of their upload.

**Cause.** A short budget raised the bar, so the whole gap fell on those whose speed was least known. They lost far more than their allowance covers.

**Fix.** From feature level 5, a storm that no witness has measured cuts all believed claims alike, if its gap has an innocent cause and is at most a quarter. Ordinary swarms already did. The allowances then cover the rest, and the old seeders get over 99%. [The attempts](../attempts-at-the-scorer.md) have the figures.

**Test.** `TestALargeStormWithoutWitnessesPaysItsSeedersTheirShare` and `TestSmallStormsWithoutWitnessesPayTheirSeedersOnEverySeed`.

**Cost.** In such a storm a cheat that reaches the bar is cut no more than the honest.

**Open.** Storms with cheats still credit 91 to 98%, and a ring's cost still falls on a few fast members. Cutting alike in every storm raised honest credit by up to 4.4 points, and the cheats' pay by up to 5.3.
