# Bytes that the old tracker has paid count again after a move

**Found by.** The developers, who had listed both cases as known issues beside R16 and N112.

**How it showed.** A client announced here, went back to the old tracker, and was imported again. It had 4,001 bytes counted for 1. A second machine of a member whose address the site hides had 8,000 counted for none.

**Cause.** An import passed over every row whose peer had announced here. A row without an address was the base of whoever came first.

**Fix.** Such a row is now kept until its client is next heard, and only what is above it counts. Making it the base was rejected: a row has no date, and an old one would make the client's counter seem to fall, and so begin a false run.

A hidden member's first announce is a base of its own, unless its client is a measured one. Those draw a peer id at each launch, so no second machine has it.

**Still open.** A replay of a measured client's earlier, larger run counts from a hidden member's row if it is heard first. A base for those too would take the first rise from every hidden member whose client stops before it echoes, which is F89.

**Test.** `TestAnImportKeepsAClientThatWentBackFromCountingTwice` and `TestASecondMachineAddsNothingToAHiddenMembersImportedRow`. `TestKnownBugAReplayCountsFromAHiddenMembersImportedRow` shows the open part.

**Cost.** A hidden member's unmeasured client loses its first rise. If an old file is imported again, a client whose next announce just passes its old row loses up to that rise.
