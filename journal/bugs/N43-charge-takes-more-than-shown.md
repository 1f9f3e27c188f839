# N43: a charge took more than the page showed

**Found by** the tester of the console.

**How it showed.** The page showed 20 MB, the gap grew, and the button charged 100 MB. Nothing named an amount.

**Cause.** The form sent only hashes, and the shard took whatever was open. What it could not charge at once stayed ordered for good.

**Fix.** The form and the command send `up_to`, the audit log and the notice name the amount, and an order lapses with the next window.

**Test.** `TestAChargeTakesNoMoreThanStaffWereShown`, `TestAChargeTakesNoMoreThanItsPageShowedInChromium` and `TestAnOrderChargesNoLaterDownload`.

**Cost.** None.
