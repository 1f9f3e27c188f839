# R47: a ring is paid much in some communities (fixed in part)

**Found by** the developers of the scorer, in simulation.

**How it showed.** In the worst of 100 communities a ring kept 60%, and in the worst of 30 new ones 17.5%.

**Cause.** In the second, one member with three small honest claims behind it claimed 238 GB in three windows of one swarm. No witness had met it, its speed passed, and it was paid while the period was still open. It was convicted eight hours later.

The first is seed 882015 at commit 743f8d8b. Most of that ring's 49 GiB of lies were in one swarm, where a ratio tool claimed another 85 GiB. The ring was slow enough that elevenfold claims had uplink residuals of at most 1.1.
So the gap fell on the fastest members, who were honest: four of them passed a confidence of 0.89, and three lost 19 GiB. Two ring members took 24 GiB of false bytes. Most of it came in lumps three and six hours after their first lie, while their new claims scored at most 0.51.
No second swarm told the two groups apart, and none of the ring was convicted in that run.

**Fix.** From feature level 5 [the bar is higher beside a ring](../patient-bar.md), until audits have had eight hours. On 40 new seeds, the cheats that cannot be dialled keep 0.9% of their fake bytes on average, where they kept 1.9%.

**What failed.** Keeping the totals from raising a claim's odds took a ring's mean from 3.3 to 2.8%, and cost the honest 0.3 points. Odds of 300 until age 24 gained the ring's 0.2 points more, and we feared for the honest.

**Test.** Seeds 35 and 73 of `TestCheatsThatCannotBeDialledAreNotPaid`.

**Cost.** Honest members beside a ring wait up to eight hours for bytes that they had at once or after two.

**Open.** Two of those 40 communities still pay over 5%, where four did, and the worst pays 17.6%. Beside four ratio tools, one ring of 30 kept 32%. `TestKnownBugARingsNewcomerIsPaidForItsFirstSwarm` plays those two.

**A remedy is left.** We tried odds of 1,000 until age 24 beside a ring, on six paired communities. The two that fail went from 5.6 and 17.6% to 0.04 and 0.11%, and the other four from at most 1.5% to at most 0.11%.
Honest credit changed by +0.86, 0, +0.23, -0.15, -0.21 and -1.89 points. Six seeds, two of them chosen for failing, cannot show that this keeps the limit of 0.2 points, so it was not taken. It needs paired runs of the scenarios with rings.
