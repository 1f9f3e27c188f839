# access-log restamps buffered lines

**Found by.** The tester of the operator's tools, in the second pass over 79328b7.

**How it showed.** From an nginx with four workers and a buffer, the backtest lost about 40% of the bytes and made an honest seeder suspect.

**Cause.** A line that was out of order got the time of the one before it, so a `completed` could come before its `started`.

**Fix.** Each log is sorted within the ten minutes of disorder that it may have, which keeps ten minutes of requests in memory.

**Test.** `TestTheLinesOfBufferedWorkersAreSortedByTime`. `TestEachLineIsConvertedOrCounted` had required the restamping, and now requires the true time.
