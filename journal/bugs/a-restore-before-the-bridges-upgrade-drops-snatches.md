# A restore before the bridge's upgrade drops snatches

**Found by.** The tester of the record under faults. It came with a fix of this round, and was never released.

**How it showed.** 0 of 10 snatches from between the two reached the site.

**Cause.** After a restore every transfer from before the upgrade passed for a repeat.

**Fix.** One passes for a repeat only if none of its bytes are new. A snatch in that span that comes with no bytes is still dropped, since nothing tells it from a repeat.

**Test.** `TestASnatchBetweenARestoreAndTheBridgesUpgradeIsWritten`.
