# N344: a replay counts again just after the switch from level 3

**Found by.** The [model of the black box](../a-model-of-the-black-box.md), in 1 of 8,000 upgrades of an echoing restarter.

**How it showed.** A client made two runs with the same counters. After the switch an announce of the second was replayed, and counted again.

**Cause.** The inherited total was dated by the last change of the counters, which level 3 had seen in the first run. The replay echoed a later tracker id, and so seemed to follow that total with a fall.

**Fix.** At level 5 the total is dated no earlier than the last bytes that tracker ids added.

**Test.** `TestAReplayAfterTheSwitchAddsNothingToTwoEqualRuns`. None of 60,000 upgrades is too high now.

**Cost.** None. A cluster that has already switched to level 4 keeps the date that it was given.
