# N82: a correction that a restore lost is not taken back

**Found by.** The tester of the connectors.

**How it showed.** The site kept 5 GiB for a member that had no totals in the backup.

**Cause.** The bridge cleared a member's corrections when the restored feed named it, and the feed names only members with totals.

**Fix.** A restore lists the corrected members in `lanternhold_unconfirmed`. Those that the feed has not named by its end lose their corrections.

**Test.** `TestALostCorrectionOfAMemberWithoutTotalsIsTakenBack`.

**Cost.** The bridge has one more table.
