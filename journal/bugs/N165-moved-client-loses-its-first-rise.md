# N165: an imported client at a new address loses its first rise

**Open.**

**Found by.** The tester of the fixes for moves and bridges. It came with the fix of [R16](R16-imported-peer-heard-only-elsewhere.md).

**How it showed.** An imported client announced from a new address. None of its 50 MiB of upload and 7 MiB of download counted. The release fcb8111c counts both exactly.

**Cause.** The rule `RowsStayAtHome` makes the first request from another address than the row's a base of its own.

**Why it stays.** A second machine under the same peer id sends the same requests, and the old tracker has paid its bytes. Of two histories that look alike, the lower total counts. No further fix was tried.

**Objection.** The tester did not approve that change, and would undo it. R16 needs a shared peer id or a replay, and a silent client, while this needs only a new address. The two tests that now expect the loss, with 20 bytes in place of 8,000 and 100 in place of 1,000, were not wrong before.

**Test.** `TestKnownBugAnImportedClientAtANewAddressLosesItsFirstRise`.
