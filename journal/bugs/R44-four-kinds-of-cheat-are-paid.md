# R44: four kinds of cheat are paid (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** Modest inflaters in storms keep 58 to 87%, and a faker with a record and a puppet half or more.

**Cause.** Their claims fit in a gap that has an innocent cause.

**Three attempts failed.** A higher bar in storms cost the honest 3.6 to 5.3 points, and two rules against the faker left it over 93%. [The attempts](../attempts-at-the-scorer.md) have the figures. Lies in outages had [four earlier ones](../claims-without-a-bet.md#lies-in-outages), and the leeching ring had no new one.

**Test.** `TestKnownBugCheatsArePaid` and `TestKnownBugCheatsThatLieAroundOutagesArePaid`.

**Cost.** None, since nothing changed.
