# N760 and N761: the counter times a client by an interval that it was never told

**Found by.** The tester of the clients, with deaf clients that wait just as long as each reply says.

**How it showed.** The runs that N721's and N722's fixes were meant to save were still lost in four histories of five (N760). And a start that was sent again could count a run twice, 900 for 700, in 5 of 40 (N761).

**Cause.** An announce was just on time if it came the plain interval after the last, but each reply's interval is up to a tenth off that. Our tests' clients used the plain one.

**Fix.** From level 5 the jitter depends only on the member and the torrent, so the counter knows what a client was told without storing it. A client behind a mirror is still timed by the plain interval.

**What failed.** Accepting both intervals doubled the chance of a coincidence: 4 of 100 restarts were still lost, and more generated histories were too high. Drawing the jitter from the time of the reply would miss the reply to a redirect, which comes a moment later.

**Test.** `TestClientsThatWaitAsTheyAreToldAreCountedByTheirTimers`, which had 177 of 300 totals wrong.

**Cost.** A peer keeps one interval, so some always announce a tenth less often than others. In 20,000 generated histories of each of ten classes, whose clients ignore the interval, one more is too high.
