# A restore needs far more memory than a serving node

**Found by** the testers of the full size and of large state.

**How it showed.** At 25 million peers `restore` took 11,853 MiB, where a node needs about 4,400. With 4 million it took 2,190 MiB against a budget of 2,000.

**Cause.** It loaded every shard at once, kept all history since the base in memory, and then every encoded snapshot twice, until the last was made. It set no limit. A salvage also held every log of every disk.

**Fix.** [A few groups are loaded at a time](../restoring-within-a-budget.md), and all else waits on disk. The node's budget is the runtime's limit.

**Cost.** Scratch space, and a further encoding and decoding of each shard.

**Tests.** `TestAReplayLoadsOnlyAFewGroupsAndEachOnlyAFewTimes` in `backup/cut`, and `TestReleasedEntriesLeaveMemoryAndStayOnTheDisk` in `cluster/wal` for a salvage's logs. They count what is loaded, since no quick test can hold enough state to weigh it.
