# After a restore, the seeders of newer members turned suspect

**Found by** the second tester of the changes to credit.

**How it showed.** Members that the backup lacked were told to try again for four intervals, and went on downloading. All five of their honest seeders turned suspect.

**Cause.** The time that a restore loses ended once all clients could have been heard, although the directory still refused some.

**Fix.** From level 3 each torrent shard is told while the site is moving in, and that time ends as long after the move. Nobody is suspect in the tester's script. The bytes [stay held](K10-what-a-restore-loses.md) until a pardon.

**Cost.** One more command with each tick while moving in, and one number in a snapshot. Until the move ends, false claims are held but are no evidence. That stops once the shard forgets the restore, a horizon later.

**Test.** `TestClaimsBlameNobodyUntilARestoredClusterHasMovedIn` in `internal/core/torrent`.
