# A node that was slow to close its damaged archive exited

**Found by** the last check of the record, once, on real processes and starved cores. Fourteen more finds of damage did not repeat it.

**How it showed.** The node met a bad block, waited 10 s for its store to close, set the archive aside, and exited with "a write to the disk did not return". It should have gone on with a new archive.

**Cause,** from the stacks of a probe and not of that node. Pebble looks for a flipped bit in a bad block, with eight checksums for each byte, and closing waits for that. The slowest of 386 probes took 5.5 s. 79328b7 has the same library and limit.
One limit served a node that was ending and one that would go on. So a slow close also ended a node whose disk had filled or had space again, and the latter gave "the disk has free space again" as its error.

**Fix.** A node that will go on waits 5 minutes. If it is told to stop meanwhile, it waits 10 s more. A wait without a limit was not chosen, since a restart may help a node that hangs.

**Cost.** A node whose disk is both damaged and stuck exits after 5 minutes in place of 10 s. It is unready and tells clients to try again meanwhile.

**Tests.** `TestANodeThatIsSlowToCloseItsDamagedArchiveGoesOn`, `TestANodeThatIsSlowToCloseAfterAFullDiskGoesOn` and `TestANodeThatWaitsForItsStoreCanBeStopped` in `internal/cluster` fail without the fix. They hold the close up by other means, and the case on real processes was not repeated.
