# N480: `left` gave a running download to the run before

**Found by** the tester of [the fixes](../counting-by-series.md#the-third-attempt) that brought it, on real processes.

**How it showed.** A deaf client restarted, and then wasted some bytes or chose more files. 2,100 MiB counted for 1,300 after a crash, and 1,200 after a pause.

**Cause.** Its `downloaded` and `left` came to just what the earlier run had lacked, and that outweighed all else.

**Fix.** A request that goes on with the running leg stays there. The earlier run must also be able to have sent it, and the tolerance is bounded by what that has fetched.

**Test.** `TestTheSeriesCountsTheseExactly`.

**Cost.** A late announce that passes the running leg waits as a claim again, where `left` had placed it.
