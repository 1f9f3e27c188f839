# N423: a storm kept a size that was corrected after it began

**Found by** the tester of clients and connectors, on real processes.

**How it showed.** A bridge registered a size of one byte until it could read the row. A faker in the storm was paid 60 copies, and honest members 85%.

**Cause.** One is that the storm's graph took the size once.

**Fix.** From feature level 5 it follows the size, and each member keeps the share that it had.

**Test.** `TestAStormFollowsACorrectedSize`.

**Cost.** Samples from before the correction stay as they were.

That alone did not mend the tester's script, which also needed [the other half](N423-an-unknown-size-counts-as-one-byte.md).
