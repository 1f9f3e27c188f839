# access-log holds ten minutes of every file at once

**Found by.** The tester of the changes to the bridges and commands. It came with those changes, and was never released.

**How it showed.** 24 hourly logs took 1,970 MiB, where 79328b7 took 70.

**Cause.** Sorting filled each file's buffer at the start.

**Fix.** A file is read only in its turn. The same logs take 173 MiB.

**Test.** `TestALogIsNotReadBeforeItsTurn`.
