# K42 and K43: after a lost leader or a full link the cluster refuses for good

**Found by** the runs on 256 and 1,000 machines, and shown on one machine by the testers of overload and of the core.

**How it showed.** Acknowledgements fell to zero about 15 s after a storm's leader lost power, or after the links were narrowed for 10 s, and stayed there.

**Cause.** The port answered every SYN, however long the link's queue. Refusals and TCP's repeats then kept that seconds deep, and no shard kept a leader. Followers also sent batches again whose answers were only queued.

**Fix.** While a surge or a stall has put its clients and the other nodes behind a queue, the port ignores a share of SYNs. A batch is sent again only once a probe that left 1.5 s after it has been answered.
[The design](../throttling-connections.md) has the options, the figures, the costs and what is left.

**Partly fixed.** A storm's leader whose link has almost no bandwidth to spare was overrun by its followers, and its shards moved from node to node. [A window for each leader](../leader-window.md) ends that, and the former rate
of acknowledgements returns. Over 5% of attempts can still fail for long afterwards, so the tester's script still fails. `TestKnownBugALeaderWithLittleRoomRecoversSlowly` shows the slow recovery.

**Tests.** `TestAFullLinkRecoversOnlyWhenThrottled` and the others in `internal/frontend/throttle`, `TestAPortBehindAQueueDropsSYNsUntilThatHasGone` in `internal/frontend/port`, and
`TestABatchIsNotSentAgainWhileItsAnswerIsInAQueue` in `internal/cluster/replica`. `window_test.go` there has the window's.

**Later.** [Lanes and admission](../admission.md) says what has been mended since.
