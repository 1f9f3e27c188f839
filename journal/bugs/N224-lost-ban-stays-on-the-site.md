# N224: a ban that a restore lost stayed on the site

**Found by** the tester of clients and connectors.

**How it showed.** `lanternhold_totals` kept a newcomer suspect and banned, while the restored tracker served it.

**Cause.** As in [N82](N82-lost-correction-stays.md), the restored feed names only members with totals in the backup. That fix covered corrections alone.

**Fix.** A restore also lists the banned and doubted members. Those that the feed has not named by its end return to good standing.

**Test.** `TestALostBanOfAMemberWithoutTotalsIsTakenBack`.

**Cost.** One more scan of that table for each restore.
