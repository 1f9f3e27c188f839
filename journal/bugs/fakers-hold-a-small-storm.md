# Two fakers held a fifth of a small storm's honest upload

**Found by** the tester of the changes to credit.

**How it showed.** In a storm of 200 honest newcomers with eight witness machines, two accounts with no data claimed ten copies each. They got nothing, but the crowd was paid 79 to 89%.
With `left` equal to the size, the release paid the crowd in full, so the fix of F63 caused that. With `left=0` the release paid 81%.

**Cause.** The fix of F63 put claims made without pieces into the gap. The posterior spread that gap over the fastest members, and the fakers' payment was zeroed only afterwards. The storm's regression does not run under 300 uploaders.

**Fix.** Claims with no sign of the data are set aside: they bear the gap first, and the others are weighed against the rest. That holds in every swarm for upload claimed with no piece.
In a small storm it holds from age 4 for members with no good piece and no download, if members with a good piece claim most of the bytes. Both forms of the tester's case then paid the crowd 100% and the fakers nothing.

Undoing F63's fix would have left its seeder unpaid again. Setting unproved seeders aside at once, or where witnesses reached few members, was rejected without a run: an outage of the witnesses would hand an honest seeder's backing to inflaters.

**Cost.** One more number in each account of level 3's state, and a second posterior for periods with such claims. A seeder with a wrong `left` that has sent no good piece loses to a faker that announces `left=0`, as at level 2.
In a small storm, inflaters can be paid from the backing of an honest seeder that has served no witness by age 4.

**Still open.** [Tours](../storm-tours.md) ask every member with a surplus, so witnesses seldom have pieces from few. Where they do, the honest surpluses wait for a piece. That is half the bytes in the test, where nobody ever sends one and 98% was once paid.
No rule can do better. Fakers that seed beside an honest crowd announce exactly what honest seeders do beside accounts that invent a download and an upload, and only a piece tells which side has the data.

**Tests.** `TestFakersHoldNoHonestUploadInASmallStorm` and `TestAClaimWithoutPiecesGetsOnlyWhatTheOthersLeave` in `internal/core/score/v2` fail without the fix.
`TestKnownBugFakeSeedersHoldHonestUploadInASmallStormWithFewAudits` shows the rest.
