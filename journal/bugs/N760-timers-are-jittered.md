# N760, N761, N768 and N860: the counter times a client by an interval that it was never told

**Found by.** The tester of the clients, with deaf clients that wait just as long as each reply says.

**How it showed.** The runs that N721's and N722's fixes were meant to save were still lost in four histories of five (N760). And a start that was sent again could count a run twice, 900 for 700, in 5 of 40 (N761).

**Cause.** An announce was just on time if it came the plain interval after the last, but each reply's interval is up to a tenth off that. Our tests' clients used the plain one.

**Fix.** Where the next announce's time will decide, the reply names the longest interval, and the counter expects that. So it is after a start that looks like a copy, and after a new peer id beside a run that has not stopped. No timer from before that start can fall so late. A client behind a mirror is still timed by the plain interval.

**What failed.** We first made the jitter depend only on the member and the torrent, so that the counter could work it out. That passed the same test. But it changed every reply, and so drew the simulated communities anew, and three of the evaluation's tests then failed. **One of those is a lead:** in one of the 16 new storms with a lying witness machine, 21.0% of the fake bytes were paid, against a limit of 20%. The other two were known bugs that no longer showed on their seeds. Accepting both the plain and the jittered interval still lost 4 of 100 restarts.

**N768.** The same tester found that the fix expected the longest of the old interval while a shorter one was being told. Both now take it from one method, and half of the test's members have a shortened interval.

**N860.** That fix let a timer of the old interval pass for a restart under the new one, 800 for 700, as its tester found. A client whose last gap was longer than the new interval allows is now judged by the old one too (`TestAShortenedIntervalMakesNoRestartOfAResentStart`).

**Left as it is.** A client that announces minutes after it is due sends what a restarted one does, so it can still lose such a run, or count one twice (1 of 40 that were up to two minutes late). That is R13's open case of a resent start with a moved timer. An announce at the plain interval still counts as two beats of a claim. Of clients that obey their replies, only about one in seven gets that.

**Test.** `TestClientsThatWaitAsTheyAreToldAreCountedByTheirTimers`, which had 177 of 300 totals wrong.

**Cost.** Those few clients wait a tenth longer than the average. Two earlier tests now have their client wait as it is told, and require the same totals. Their old histories, whose client keeps the plain interval, were exact and now lose a run. They are `TestKnownBugARestartedClientThatKeepsThePlainIntervalLosesARun`.
