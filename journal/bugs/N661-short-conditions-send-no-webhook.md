# N661. A short case or repair sent no webhook

**Found by** the developers of webhooks, who documented it.

**How it showed.** A case that staff dismissed within 10 s gave `case_dismissed` and no `case_opened`, and a quick pardon gave no `member_convicted`. A problem had to be seen in two rounds, so one of 19 s could go untold, although the manual said 15 s.

**Cause.** These events come from comparing states, in rounds that are up to 10 s apart.

**Fix.** A decision first logs its member's open case, and the directory skips one that it knows. The directory's leader looks for problems each second, which asks no shard.

That left a case which the evidence itself ends between two rounds. From feature level 5 a member shard keeps each end of a suspicion or a conviction. A round reads those after the open cases, logs the ones that were not told, and only then has the shard forget them. Rounds do that without a webhook too, or the first one would hear of every old case.

**What is left.** A member whose case opens and ends twice between two rounds gives one event. A problem that ends within about 6 s is left out on purpose, so that an election or a quick restart tells nobody, and by then it needs no repair. `TestKnownBugAShortRepairSendsNoWebhook` shows that.

**Tests.** `TestACaseThatStaffEndBeforeAnyRoundIsTold`, `TestACaseThatTheEvidenceEndsBetweenTwoRoundsIsToldOnce`, `TestAConvictionThatARevocationUndoesBetweenTwoRoundsIsTold` and `TestARepairThatLastsIsToldWithoutARound` in `internal/api`.

**Cost.** With a webhook, one more command for each decision on a case, and one local status each second. A problem of 6 to 10 s, such as a slow restart, is now always told. A member shard's snapshot has a new section. Each round makes one more query of each member shard, and up to two commands for one in which cases have ended. The event of such a case gives no reason.
