# A restore soon after the bridge's upgrade repeats snatches

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** Ten snatches counted twenty.

**Cause.** The log of what was written has nothing from before the upgrade.

**Fix.** After a restore, a transfer from before the upgrade brings no snatch and no held bytes.

**Test.** `TestARestoreSoonAfterTheBridgesUpgradeRepeatsNoSnatch`.
