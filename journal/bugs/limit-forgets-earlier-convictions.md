# On the day of an upgrade, convictions passed the limit

**Found by** the tester of the API's changes.

**How it showed.** With a limit of 3, two were convicted before the switch and three after it.

**Cause.** The directory began level 3 with no permits.

**Fix.** The switch lists the last day's convictions first, and records them right after. Each round adds any that lack a permit.

**Cost.** One command lies between the switch and that record. A shard that is down then is counted once it returns.

**Test.** `TestConvictionsFromBeforeTheSwitchCountTowardsTheLimit` in `internal/api`.
