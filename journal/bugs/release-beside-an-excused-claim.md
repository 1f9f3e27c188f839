# A release was lost if its finding also excused a new claim

**Found by** the property that honest members with exact books are paid in full.

**How it showed.** A seeder ended 74 bytes short. Any amount could be lost in the same way.

**Cause.** The finding nets the two changes in excused bytes. The judge therefore saw no advance to repay, and released from held bytes that the allowance had already paid, of which there were none.

**Fix.** Advances beyond the earlier bytes that are still unbacked count as repaid.

**Cost.** None.

**Test.** `TestAReleaseBesideANewExcusedClaimIsNotLost` in `internal/core/judge/v2`.
