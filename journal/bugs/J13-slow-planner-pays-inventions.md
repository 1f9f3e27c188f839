# J13: A slow planner counts as absent witnesses

**Found by** the tester of clients' records, and the review.

**How it showed.** With 96 shards 60 ms apart, four inventions of four were paid.

**Cause.** The planner called its shards in turn, and a round of over two intervals passed for an outage, as in J12.

**Fix.** As for J12. Every step of the three planners also calls its shards side by side, through `fsm.Together`. Draws are made outside the calls, so a simulation gives the same result in any order.

**Cost.** A step has as many calls in flight as there are shards.

**Tests.** `TestEveryCallToAShardIsMadeBesideTheOthers`. The scenario is `slow-planner+ring-known`.
