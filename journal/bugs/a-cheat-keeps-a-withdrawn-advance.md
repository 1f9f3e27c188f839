# A cheat kept advances whose excuse proved false

**Found by** the comparison of feature levels, once [ordered findings](../ordered-findings.md) had moved it past its limit.

**How it showed.** On the same announces in the same order, `ring-rotating` was paid 10.71% of its fake bytes at level 5, and 10.46% at level 3.

**Cause.** Until the fix of N45, any late backing repaid such an advance. Without named releases the run gave level 4's figures. Repaying it from the same torrent's other windows gained only 0.01 points.

**Fix.** The allowance pays nothing while a member's belief makes it likelier a cheat than honest. It pays those bytes once the belief recovers.

**Test.** `TestALikelyCheatsAllowanceWaitsUntilItsRecordRecovers` and `TestTheNewestLevelPaysHonestMembersNoLessAndCheatsNoMore`.

**Cost.** On two new seeds of 400 members without audits, honest credit fell by 0.01 points in `outside-peers`, and not in `hard`, `framed`, `vanishing` or `ring-everywhere`.
