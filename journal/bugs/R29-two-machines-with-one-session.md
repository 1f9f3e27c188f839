# R29: two machines run copies of one session (open)

**Found by** the developers of [the counter](../counting-by-proof.md).

**How it showed.** Usually only the machine that is ahead counts. Two libtorrents lost about 10% of their upload.

**Cause.** Both have one peer id and key, so they share a record, and the lower counters pass for earlier moments of the higher.

**No new remedy was tried.** Counting each address apart would count a client with two addresses twice.

**Test.** `TestKnownBugTwoMachinesWithCopiesOfOneSessionLoseBytes` counts 400 bytes of 460.
