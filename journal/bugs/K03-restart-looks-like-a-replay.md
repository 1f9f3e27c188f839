# K3: a restart under the same id and key looks like a replay

**Found by** the generated histories, and shown on real processes by the tester of the core.

**How it showed.** `started`, 50, `started`, 80 counted 80 of 130. A second run with the first one's counters counted nothing.

**Cause.** Both are, request for request, a single run with copies of its own announces.

**Fix.** From level 3 a real restart echoes a newer id than its copy would: see [the tracker id](../tracker-id.md). On an undisturbed network only two machines under one peer id still count low.

**What is left.** For a client that echoes nothing the two histories stay equal, and need 130 and 80. The test has each pair.

**Tests.** `TestTrackerIDsTellHistoriesApart`, and `TestKnownBugARestartUnderTheSameNameCanLookLikeAReplay`, in `internal/core/torrent`.
