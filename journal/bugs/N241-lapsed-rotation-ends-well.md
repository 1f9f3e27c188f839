# N241: `end-rotation` said ok while the old token worked

**Found by** the tester of the operator's tools.

**How it showed.** A rotation was begun on the last release, and its overlap passed after the upgrade with no node changed.

**Cause.** Such a rotation ends no token. It was hidden from the status on purpose, and so from this check too.

**Fix.** The command refuses, and says to rotate again or abandon it. The status stays quiet, since the rotation may be years old.

**Test.** `TestARotationThatLapsedUnderAnEarlierReleaseAsksForNothing`.

**Cost.** None.
