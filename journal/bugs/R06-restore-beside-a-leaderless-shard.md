# R6: a restore beside a leaderless shard is not one moment

**Found by.** The developers, who documented it.

**How it showed.** If a shard had no leader at the backup's end, the default restore keeps the other shards' later work. Nobody had checked what that does to credit.

**Cause.** The default prefers acknowledged announces to one moment.

**Fix.** The default stays, and a test now checks it. Each group in turn ends ten minutes early, either stopped or working where the follower cannot reach it, while ten pairs trade. After the default restore the clients go on. All totals, awards and charges end exact, and nobody is suspect. The test has no cheats, witnesses or staff decisions.

Restoring all shards to the earliest end would drop announces that the healthy shards had acknowledged and the follower had stored.

**Test.** `TestCreditEndsRightAfterARestoreBesideAShardThatEndsEarly`.

**Cost.** None.
