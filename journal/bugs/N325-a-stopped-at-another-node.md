# N325: a deaf client that names any node loses the end of a run

**Found by** the developer of the guards, in a load on real processes. It came with level 5.

**How it showed.** With no fault, 56 of 75 deaf clients with libtorrent's peer id were too low when each request went to a random node.

**Cause.** A higher `stopped` at another URL passed for the last run's second one, which a backup URL gets, although a start had come between them. A client whose gaps lay around the interval could also seem to break its own pace, so that its last announce never counted.

**Fix.** After a plain resume, the next `stopped` is the new run's. The interval is a pace of every client that has not shown a shorter one.

**Test.** `TestADeafClientThatNamesAnyNodeLosesNoRun`.

**Cost.** A deaf client's second `stopped` to a backup URL counts as a run if the resume overtakes it and bytes have moved in between.
