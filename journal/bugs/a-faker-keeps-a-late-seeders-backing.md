# An unpaid faker kept a late seeder's backing

**Found by** the developer of the paying rules.

**How it showed.** A seeder reported its copy two windows late, and a faker had claimed twenty meanwhile. The faker got nothing, and so did the seeder, which turned suspect. A known faker whose claim fitted was even paid that copy, once it had sent a good piece elsewhere.

**Cause.** A closed period keeps the downloads that it does not pay out, and no later claim could reach them.

**Fix.** From level 3, a claim that took longer than a window waits, and that its own period leaves unpaid, joins that period to the earlier ones in its span. All are then weighed together, as if it had come on time.

The first version joined any period with downloads left. A faker that reported slowly then won all of a copy that two equal claims had tied for, since its speed looked likelier. So a period is joined only if it has downloads left after its plausible claims: those of no known faker, and of at most 1.3 times what was received.

**Figures.** Thirteen scenarios with audits and four without, on 400 members and seeds 52000 and 52001, together with [K39](K39-late-backing-in-a-merged-period.md). Two of them moved at all, both with audits. In `fakers`, honest bytes went from 99.98 to 99.97%, and its five cheats from 0, 0.01, 4.67, 0.02 and 0.08% of their fake bytes to 0, 0, 4.51, 0.01 and 0.13%. In `outage-cheats`, honest bytes went from 99.94 to 99.95%, and fake ones from 29.3 to 27.8%.

**Cost.** The earlier claims start their wait for a lower bar again, for 256 intervals at most. A late seeder still stays held behind plausible claims that use up the download. Those are paid before it reports, and paying it too would mint a copy for any late faker. `TestKnownBugAFakerWhoseClaimFitsTakesALateSeedersCopy` shows it.

**Test.** `TestAnUnpaidFakerLeavesALateSeederItsBacking`, `TestAKnownFakerLeavesALateSeederItsBacking` and `TestALateClaimTakesNothingFromAnEqualEarlierOne` in `internal/core/score/v2`.
