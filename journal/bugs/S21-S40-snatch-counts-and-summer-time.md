# Snatch counts stay low after a restore, and times slip with summer time

**Found by** the review of the known bugs.

**How it showed.** A snatch that a restore lost, and whose client did not report it again, was missing from scrapes for good (S21). UNIT3D's rows were an hour ahead for an hour when summer time ended, and NexusPHP's leech time was an hour off at either change (S40).

**Cause.** The bridge sent counts only at the first move, since sooner than the clients' next announces it counts some twice. UNIT3D's offset came only from a stamp that was newer than all others. NexusPHP's gaps were differences of wall times.

**Fix.** Three hours after a restore, one pass sends every count, which only raises. A mark in the site's database keeps that time. On UNIT3D, a stamp that has changed since the last look counts even if it is up to an hour below the newest, provided that it fits a zone closely. On NexusPHP, a gap that spans a change of the clocks is corrected by it.

**Left.** A site west of UTC whose database is elsewhere gets UTC until a member visits. Leech time misses a download that began and ended while no bridge ran, since the tracker keeps no leeching time. In the hour that is repeated, a gap of over an hour is taken for an hour less.

**Cost.** That pass sends a line for each torrent with a snatch. UNIT3D's look reads the members of the last half day, and not only their newest stamp.

**Tests.** `TestSnatchesThatARestoreLostAreCountedAgainOnceClientsHaveBeenHeard`, `TestABridgeFollowsItsSiteIntoSummerTimeAndOut` and `TestNexusPHPsLeechTimeIsRightAcrossAChangeOfItsClocks`.
