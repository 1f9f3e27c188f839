# F28: a member's other client loses or doubles its seeding time

**Found by.** The testers of the clients and of the reports.

**How it showed.** Beside an older partial seed, a refused client or one that seeds for a moment, 30 s of seeding earned 0 to 0.1 s. When the older client missed an announce, 13.3 s earned 19.3.

**Cause.** A peer left the time to any older record that looked like a seeder, without asking whether that one earned it. Nothing recorded what had been paid.

**Fix.** From level 3 each listed seeder remembers how much of the time since its last announce its member has earned already, which gives the exact union. See [the decision](../announce-terms.md#seeding-time).

**Cost.** Four bytes in each peer record. The usage scenario expected 180 s where the second client seeded one second longer, and expects 181.

**Test.** `TestSeedingTimeIsTheTimeInWhichAnyOfAMembersClientsSeeds`, which compares 200 seeded histories with a count of single seconds, and `TestSeedingTimeCountsOnceAcrossTheSwitchToLevel3`.
