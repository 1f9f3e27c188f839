# N102 and N124. One slow clock beside one dead node stopped logged time

**Found by** the tester of the core.

**How it showed.** B was an hour behind while C was down. Announces were acknowledged with one stamp. A member that seeded for 50 s got 0 s, and a download after its token's expiry was free. The tester of the operator's tools saw causal time stand too, so that a restore to a moment held later changes.

**Cause.** Of two clocks that disagree the earlier was taken, on the belief that a late stamp only delays a deadline.

**Fix.** Each node keeps a holdover: the last time that a majority of clocks agreed on, continued by its monotonic clock. That decides between clocks of which no majority agrees. From feature level 5 a node that has restarted takes its peer's. If neither has one, a clock that is behind the logs is the wrong one.

One case is left. Both nodes restart, and the slow clock is behind by less than the outage. That gives the same readings as a shorter outage and a fast clock, so the earlier is still taken. Time then runs at the right rate, and jumps when the third node returns.

**Test.** `TestOneWrongClockOfTwoLeavesTheLoggedTimeRight` in `internal/faultsim`.

**Cost.** Six bytes in each node heartbeat.
