# N241: `end-rotation` said ok while the old token worked

**Superseded in part.** The old token of a lapsed rotation now ends at level 6: see [trust at the edges](../trust-at-the-edges.md).

**Found by** the tester of the operator's tools.

**How it showed.** A rotation was begun on the last release, and its overlap passed after the upgrade with no node changed.

**Cause.** Such a rotation ends no token. It was hidden from the status on purpose, and so from this check too.

**Fix.** The directory's leader adopts such a rotation while its overlap runs, so the old token ends with it. The first fix only made the command refuse.

A rotation whose overlap ran out under the old release has lost its new token, and may be years old. Ending the old one at the upgrade would lock the operator out. There the command refuses, and says to rotate again.

**Test.** `TestARotationThatOutlastsAnUpgradeEndsTheOldToken` and `TestARotationThatLapsedUnderAnEarlierReleaseAsksForNothing`.

**Cost.** An operator who upgrades during an overlap must finish or abandon the rotation in time.

**What is left.** The old token of a rotation that lapsed under the old release goes on working, as it did there. An operator who threw the new token away and one who still means to install it have sent the same requests. Ending the old token would lock the first out, so the command's refusal is the answer to both. `TestALapsedRotationIsTheSameWhetherItsNewTokenWasLostOrKept` plays them, and shows that a new rotation then ends the old token. [That twin was refused](../reviewed-twins.md#five-twins-of-access), so this is open, as `TestKnownBugTheOldTokenOfALapsedRotationStillWorks`.
