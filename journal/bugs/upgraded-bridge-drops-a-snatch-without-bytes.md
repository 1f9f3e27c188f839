# After a restore, a bridge that was then upgraded dropped a snatch that brought no bytes

**Found by** the second tester of the clients and connectors.

**How it showed.** None of ten such snatches reached the site.

**Cause.** The old bridge kept no log, so a transfer with no bytes left after netting was taken for a repeat. That included one that never had any.

**Fix.** Such a transfer is a repeat only while the member's bytes are being netted. That alone failed the tester's script, where the snatch follows the last repeat, so the bridge then asks the site's tables whether they have it.

**Test.** `TestASnatchBetweenARestoreAndTheBridgesUpgradeIsWritten` and `TestAfterARestoreAnUpgradedBridgeWritesEachSnatchWithoutBytesOnce`.
