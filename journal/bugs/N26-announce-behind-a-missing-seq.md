# N26: announce behind a missing seq

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A client lost its `stopped` and `started`, reported 30 MiB and fell silent. It had 100 MiB of 130 after 20 intervals.

**Cause.** Only a further number ends the wait for a missing one, and the sweep does not.

**Fix.** None. It is open.

**Test.** `TestKnownBugAnAnnounceBehindAMissingSeqIsNeverCounted`.
