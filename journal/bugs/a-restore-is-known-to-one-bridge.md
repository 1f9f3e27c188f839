# After a restore with two bridges, the move never ends

**Found by.** The tester of the clients and connectors, in the second pass over 79328b7.

**How it showed.** The bridge that read the `restored` page died, and the other never sent the members again. A replaced passkey worked, and `moving_in` stayed set.

**Cause.** The fact was in one process's memory.

**Fix.** The fix of [F82](F82-a-restore-ends-the-move-early.md): any bridge that finds the cluster moving in sends everything.

**Test.** `TestARestoreRepeatsNoSnatchAndLoadsWhatWasJustCalledAbout`, whose new bridge has only that sign when its first pass begins.
