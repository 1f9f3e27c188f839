# N732: two repricings both corrected late upload (fixed in part)

**Found by** the tester of [N691's fix](N691-bytes-that-count-late-miss-their-repricing.md), which brought it, on real processes.

**How it showed.** Upload waited from a blunder of 1000%, and counted beside a second blunder. Each was repriced, and the seeder ended at -32.5 MiB for 52.

**Cause.** A repricing corrects every claim around its period, whatever made its worth wrong. The first had corrected that claim too.

**Fix.** A repricing leaves a later claim alone if its multiplier had any other value until its verdict was due. A second blunder near the claim is such a value, so only its own repricing acts, in either order.

**Test.** `TestLateUploadBesideASecondBlunderIsCorrectedOnce`.

**Cost.** Beside a promotion, late upload gets no correction where it got the smallest one.

**Open.** A second period that begins over an hour before its blunder can still take in that claim (`TestKnownBugAWidePeriodCorrectsAnotherBlundersLateUploadAgain`). Narrowing that period should take it back. A remedy is left, and was not built: each correction could name the claims that it has mended. N691's fix stays, since its bug needs only one blunder.
