# N151: a claim in a silent stay under a reused peer id reads plausible (open)

**Found by** the tester of these fixes, on real processes.

**How it showed.** In both histories of N44, a member in good standing got `plausible` with no wait, while a whole stay was unreported.

**Cause.** The fix of N44 withholds only `guilty` and convictions in a time of doubt.

**Fix.** None was built. A session's time of doubt would have to be one of its gaps. That also marks every retried join without a name, which two property tests, the scenarios of retries and the black box require to be harmless, so each of those needs a replacement that is as strict.

**Test.** `TestKnownBugASilentStayUnderAReusedPeerIDIsNotWaitedFor`.

**Cost.** The stock witness names its stays, and is not affected.
