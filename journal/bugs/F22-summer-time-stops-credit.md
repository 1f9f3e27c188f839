# F22: summer time stops all of UNIT3D's credit

**Found by.** The tester of the bridges.

**How it showed.** One announce in the hour that the database's zone skips made every later page fail with error 1292.

**Cause.** The bridge wrote UTC's wall time to `TIMESTAMP` columns, in the server's zone and SQL mode.

**Fix.** Each connection sets UTC and its own mode. That alone would have been a new bug: UNIT3D's own connection sets no zone, so on a server at UTC-5 it would read every peer as five hours old, and end them all. Each connection therefore remembers the zone that it began with, and times go through `CONVERT_TZ`, which maps a skipped time to the end of the gap. Up to an hour of seed time is lost in that one hour a year.

**Test.** `TestAnHourThatTheDatabasesZoneSkipsStopsNothing`, and `TestTimesAreWrittenAsTheSiteReadsThem` for the trap.
