# N30: copy loses the next run

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** At an interval of 5 minutes, a client without tracker ids had 100 MiB of 120 after one copy.

**Cause.** The copy's unfollowed redirect marks the client as ignoring redirects, so facts that a later ticket needs are dropped.

**Fix.** None. It is open.

**Test.** `TestKnownBugOneCopyLosesADeafClientsNextRun`.
