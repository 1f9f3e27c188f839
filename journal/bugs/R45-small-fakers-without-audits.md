# R45: small fakers are paid where no audit goes (open)

**Found by** the developers of the scorer, in the recordings.

**How it showed.** They keep 46% of their fake bytes.

**Cause.** They fit in the slack, as a small seeder's duplicate blocks do.

**An attempt failed.** Denying the slack to unproved members in unaudited swarms too took the fakers to 0.7%. But nobody there can ever send the piece that ends the hold, so it brings back [N53](N53-lapsed-draws-cost-credit.md) for small honest seeders. `hard` lost 0.18 points.

**Test.** `TestKnownBugFakersThatNoAuditWasSentToArePaid` and `TestKnownBugASmallFakerPassesForASmallSeeder`.

**Cost.** None, since nothing changed.
