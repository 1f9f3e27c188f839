# Each of Gazelle's calls scans all members

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** At 400,000 members `remove_users` with 1,000 passkeys timed out with 793 still enabled.

**Cause.** A call reads its member's row for the note, and `? IN (0, ID)` uses no index.

**Fix.** The query uses the key, and the members or torrents of one call are changed side by side, over at most 24 connections. The same call takes 2.0 s, where 79328b7 took 11.

**Test.** `TestACallScansNoTableOfMembers`.
