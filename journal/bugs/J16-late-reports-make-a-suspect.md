# J16: Late reports make an honest seeder suspect

**Found by** the tester of clients' records.

**How it showed.** A witness that nobody assigned was a seeder's only taker, and reported six windows late. The seeder was suspect, and stayed so.

**Cause.** Those windows counted toward the streak of unbacked claims. An assigned stay's silence excuses its take, but this one has none.

**Fix.** Under `SilenceHoldsNothing` a claim that spans such a missing report is held as after an outage, and is no evidence. Leaving out every window that lacks any report would have let one silent audit shield a faker.

**Cost.** An unassigned stay's silence keeps its swarm's gaps from making suspects, until its arrears end it. Its word could do that already.

**Tests.** `TestLateReportsOfAnUnassignedStayMakeNobodySuspect`.
