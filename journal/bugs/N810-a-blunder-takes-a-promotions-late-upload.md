# N810: a repricing took away an earlier promotion's late upload

**Found by** the developer of [N732's fix](N732-two-repricings-correct-late-upload-twice.md), by reading.

**How it showed.** In a test, a MiB was reported under a true 300% and counted hours later, just after a blunder. The repricing left 7 MiB for 9.

**Cause.** All odd worth in the windows around a blunder was taken for the blunder's.

**Fix and cost.** Such a claim is [divided by its recorded multipliers](../repricing-beside-other-changes.md).

**Test.** `TestABlunderJustBeforeAPromotionsUploadCountsLeavesThat`.
