# A second URL's retried start counts a run twice (open)

**Found by** the tester of the last fixes, with stock Transmission 3.

**How it showed.** A seeder has two URLs. The second gets a 502 at the start, and its `started` is acknowledged at the retry, 20 s later. At a pause its `stopped` fails,
and the member resumes meanwhile. 32.8 MB were counted of 19.4. The release 79328b7 counts the same, and b62af54's parent is exact.

**Cause.** Since b62af54, `noteTierStart` takes only starts within 5 s of each other for two tiers. With one tier known, `observeCarried` takes the second URL's `stopped`,
which still has the old run's bytes, for the end of the new run.

**What was tried.** The old rule was put back, by which any start that differs is a further tier. This history is then exact, 130 of 130 bytes in place of 260.
But `TestRunsOfStockClients` fails: one URL that loses the reply to its `started` counts 110 of 210.

No narrower rule passes both. Up to and including the doubtful `stopped` the two histories are the same requests at the same times, and the true totals there are 110 and 210.
Later requests tell them apart, but a total is never lowered. So the `stopped` must wait, which loses bytes if the client then quits, or count, which is this bug.

**Why b62af54 stays.** The loss needs one URL and one lost reply, and the release did not have it. This bug needs two URLs, two faults and a resume while the `stopped` is
outstanding, and the release has it too. The choice goes against the rule that doubt takes the lower total.

**Not tried.** Hold the `stopped`, and release it at the next launch's start or after a long silence. That changes when the one-URL history counts, and so its test.

**Test.** `TestKnownBugASecondURLsRetriedStartCountsARunTwice`, expected to fail.

**Fixed for stock Transmission** by [the tracker id](../tracker-id.md), which makes the two histories differ. It stays open for a client with that peer id that echoes nothing. The tests are in `echoes_test.go`.
