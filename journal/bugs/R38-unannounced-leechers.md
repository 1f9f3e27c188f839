# R38: unannounced leechers make an honest seeder suspect (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** Members with outside peers keep 28% of their bytes, and 1.4% of honest claims in `framed` pass a confidence of 0.999.

**Cause.** An inflater sends the same announces.

**No fix is possible** for the held bytes. [An earlier attempt](K24-unseen-leechers.md) at the confidence changed little, and it stays too high for the honest twin.

**Test.** `TestKnownBugUnseenLeechersMakeAnHonestSeederSuspect` and `TestKnownBugUnseenLeechersBreakTheConfidence`, which play both histories without audits.

**Cost.** None, since nothing changed.
