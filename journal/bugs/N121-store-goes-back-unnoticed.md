# N121: the follower writes on over a store that has gone back

**Found by.** The tester of the operator's tools.

**How it showed.** A store returned with a copy of its disk that was 5 s old. The lag read 1 s, and nothing after the copy could be restored.

**Cause.** The follower compared only the stored head's writer, as in N7.

**Fix.** If the stored head is not its last, the follower looks for each segment since. If one is missing it goes on from the stored head, and copies the rest again or takes a new base.

**Test.** `TestWritesThatAStoreHasLostAreMadeAgain`.

**Cost.** None.
