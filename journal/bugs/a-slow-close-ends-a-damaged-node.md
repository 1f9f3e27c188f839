# A node that was slow to close its damaged archive exited (open)

**Found by** the last check of the record, once, on real processes and starved cores. Fourteen more finds of damage did not repeat it.

**How it showed.** The node met a bad block, waited 10 s for its store to close, set the archive aside, and exited with "a write to the disk did not return". It should have gone on with a new archive.

**Cause,** from the stacks of a probe and not of that node. Pebble looks for a flipped bit in a bad block, with eight checksums for each byte, and closing waits for that. The slowest of 386 probes took 5.5 s. 79328b7 has the same library and limit.

**What was tried.** Nothing. A longer wait after damage is the fix to try.

**Test.** `TestKnownBugANodeThatIsSlowToCloseItsDamagedArchiveExits` in `internal/cluster` holds the close up by other means.
