# Cheats in a storm keep much of what they claim (K20, K21, K22)

**Found by** simulation. The tester of verdicts and credit repeated K20 on a real cluster.

**How it showed.** Accounts with no data that report one copy down are paid up to eight up. Members that inflate up to three times, or throttle a fast line, keep half to nearly all of their false bytes.

**Cause.** Audits reach too few members of a storm, and such claims lie within the spread of honest ones.

**Fix.** None; they are open. Earlier attempts are in [storm-possession.md](../storm-possession.md) and [storm-neighbours.md](../storm-neighbours.md). Level 3 brought no new one.

**Test.** `TestKnownBugCheatsArePaid` in `internal/offline/evaluate`, expected to fail.
