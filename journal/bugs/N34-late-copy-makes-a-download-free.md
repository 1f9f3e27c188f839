# N34: late copy makes a download free

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A second download was charged 1 GiB of 8 after a copy of the first one's `completed`. It shows with tracker ids, and not with `seq`.

**Cause.** Any replaced record is taken for an earlier life, even one that began after the token was spent.

**Fix.** None. It is open.

**Test.** `TestKnownBugALateCopyMakesAChargedDownloadFree`.
