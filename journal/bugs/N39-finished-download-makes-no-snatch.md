# N39: finished download makes no snatch

**Found by.** The tester of real clients, and the tester who checked clients' records.

**How it showed.** There was no snatch after a restart whose `started` was lost, or when numbers came in the order 3, 1, 2.

**Cause.** Only a download that sent no `stopped` is continued, and snatches follow the order of arrival.

**Fix.** None. It is open.

**Test.** `TestKnownBugAFinishedDownloadMakesNoSnatch`.
