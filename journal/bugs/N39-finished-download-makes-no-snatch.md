# N39: finished download makes no snatch

**Found by.** The tester of real clients, and the tester who checked clients' records.

**How it showed.** There was no snatch after a restart whose `started` was lost, or when numbers came in the order 3, 1, 2.

**Cause.** Only a download that sent no `stopped` is continued, and snatches follow the order of arrival.

**Fix.** A late request that shows the download of a peer which is complete by now makes its snatch. A new peer id whose first announce has downloaded something and lacks nothing finishes its member's unfinished download, if it is at that endpoint, or says `completed` once the other has left.

**Test.** `TestAFinishedDownloadMakesASnatch` and `TestWithSeqAnyOrderMakesOneSnatch`.

**Cost.** None is known.
