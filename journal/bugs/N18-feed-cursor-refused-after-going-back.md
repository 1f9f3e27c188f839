# N18: a feed cursor is refused after going back to fewer member shards

**Found by.** The tester of backups.

**How it showed.** A file was restored into 4 member shards and then into its own 2. The site's cursor got 400 for good.

**Cause.** A cursor of another epoch could only be multiplied.

**Fix.** One that does not divide into today's shards gives each its earliest position. Starting from nothing would have shown the site a gap.

**Test.** `TestAFeedCursorOutlivesARestoreBackIntoFewerMemberShards`.

**Cost.** Some activity is sent again, as after any restore.
