# F11: a paused node submits old announces, and they count twice

**Found by** the testers of the core and of the clients.

**How it showed.** A node was paused under load for longer than the grace. On waking it submitted what it had read, and members had 220 MiB for 140.

**Cause.** Age was last checked before a request entered the engine's inbox. Nothing after that knew its age, and retries had 4 fresh seconds.

**Fix.** An announce carries its expiry. The asking node checks it before each attempt, at every level. From level 3 the batch carries it too, on the sender's clock, and the leader checks it as it packs the batch, against its running estimate of that clock. A pause shorter than the grace also counts against a request that is read just after it.

Checking in the state machine was rejected. Stamps may be 2 s from a node's clock, and never go back, so one clock that ran ahead would refuse every announce.

**Cost.** With an interval under 30 s, an announce that meets an election can get a 503 where it used to wait, which [level 3 mends](an-election-outlasts-the-grace.md). Below level 3 a frame that waits on a cut link is still not judged.

**Tests.** `expiry_test.go` in `internal/cluster/replica`, and `TestRequestsOlderThanTheGraceAreDropped` and `TestAnAnnounceTakesItsExpiryToTheCluster` in `internal/frontend`.
