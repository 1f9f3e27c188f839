# N165: an imported client at a new address loses its first rise

**Found by.** The tester of the fixes for moves and bridges. It came with the fix of [R16](R16-imported-peer-heard-only-elsewhere.md), which that tester would have undone.

**How it showed.** An imported client announced from a new address. None of its 50 MiB of upload and 7 MiB of download counted. The release fcb8111c counts both exactly.

**Cause.** The rule `RowsStayAtHome` makes the first request from another address than the row's a base of its own, since a replay or a second machine could send it.

**Fix.** The rise from the row to that base is kept, with its terms. It counts once a measured client echoes a tracker id with counters that are no lower, if the row's own address was never heard. A replay echoes no id of ours, and measured clients draw a peer id at each launch.

**Still open, with R32.** A deaf client sends what a replay would, and an unmeasured one what a second machine would. A client that stops within two intervals of the move has been given no id to echo; giving it one at once was not tried. A client that was heard at its row's address and then moves without an id loses one rise as before.

**Test.** `TestAMeasuredClientAtANewAddressCountsFromItsRowOnceItEchoes`, and `TestKnownBugADeafImportedClientAtANewAddressLosesItsFirstRise` for the open part.

**Cost.** If a running client's machine was cloned, and only the clone is heard after the move, the clone's lead over the row counts again.
