# N420: aria2 stays listed after two equal runs

**Found by** the tester of clients, with Debian's aria2.

**How it showed.** Two runs each uploaded one copy. The second `stopped` was acknowledged, but the peer stayed listed, and that run's seeding time was missing.

**Cause.** A resume that a redirect had confirmed was dated by the second request, and its tracker id by the first. So the `stopped` seemed to echo an id from before the resume, and with the old run's counters it passed for that run's.

**Fix.** A confirmed request is dated by the redirect, as its tracker id is.

**Test.** `TestARunAsLargeAsTheLastEndsWithItsStopped`.

**Cost.** None.
