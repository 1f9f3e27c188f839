# R46: cheats that leave no gap keep what they claim (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** `ring-one-copy` keeps 98%, and `skimmers` and `minters-paid` all.

**Cause.** An honest trade sends the same announces.

**No fix.** The twin's answer pays the ring, so it does not excuse the bug. Only paying no trade that a witness has not seen would be safe in both, and that was not built.

**Test.** `TestKnownBugARingThatLeavesNoGapIsPaid`, which plays a charged download.

**Cost.** None, since nothing changed.
