# Two restarted nodes took a slow clock's time

**Found by** the developer who made one wrong clock harmless, who left it as a known bug.

**How it showed.** All three nodes stopped for a minute, one clock was set back by 30 s, and two nodes started. Logged time was 30 s behind until the third returned.

**Cause.** Two clocks that disagree are told apart by the holdover, the last agreed time carried on by the monotonic clock. It died with the process.

**Fix.** From feature level 5 the restart marker keeps when the machine booted, by the agreed time. The machine's monotonic clock carries that across a restart. It may only bear out one of the wall clocks, and never stamps by itself, since a container's monotonic clock can have an offset.

**What has no fix.** If both machines have rebooted, no clock spans the outage. A minute's outage with one clock 30 s behind then reads the same as half a minute's with the other 30 s ahead. The nodes take the earlier, which can only delay a deadline. `TestTwoRebootedNodesTakeTheEarlierClock` plays both.

**Test.** `TestAClockThatGoesWrongDuringAnOutageHasNoSayInTheTime` in `internal/faultsim`.

**Cost.** Seven bytes in the marker.
