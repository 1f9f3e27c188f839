# N140: the short peer list named an isolated seeder

**Found by** the tester of the fixes to credentials and limits. No release had it.

**How it showed.** Of 30 later leechers that announced 10 times, 6 were given a seeder that was isolated.

**Cause.** The fix of N69 gave the short list a sampler of its own, which lacked the full list's filter.

**Fix.** It passes over isolated members.

**Test.** `TestAShortListHidesAnIsolatedSeeder`.

**Cost.** None.
