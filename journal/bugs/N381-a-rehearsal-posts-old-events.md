# N381: a rehearsed restore posted the old cluster's events

**Found by** a tester of the tools, as a lead from reading.

**How it showed.** In a test of the API. A rehearsal sent what the live cluster had not delivered at the backup, and would have retried a deferred event every 30 s.

**Cause.** [The first fix](R84-a-rehearsal-posts-to-webhooks.md) held back only events from after the restore, and retries made no such check.

**Fix.** Until it stops moving in, a restored cluster sends only the tests that are asked of it.

**Test.** `TestARehearsedRestorePostsNothing`.

**Cost.** After a real restore the old cluster's last events wait for that step too.
