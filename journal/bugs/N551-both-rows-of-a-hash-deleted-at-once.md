# N551: deleting both of UNIT3D's rows with one info hash left the torrent served

**Found by** the tester of the bridges' fixes.

**How it showed.** The site called about both rows before it committed either. The torrent was served for ten more minutes, and then waited for the operator's approval.

**Cause.** Each call found the other row in the table, and served that one in its place.

**Fix.** A deletion leaves a note on its row if the hash has others, and a row with such a note takes no other's place. A later call that keeps the row ends the note. Deletions are made one at a time.

**Test.** `TestDeletingBothRowsOfAnInfoHashBeforeEitherCommitsUnregistersIt`. `TestACallAboutOneOfTwoRowsWithAnInfoHashLeavesTheOtherServed` had required the bug: it deleted both rows and expected the second to be served. It now calls that row back first.

**Cost.** One more query for each call about a torrent. If the site rolls one of the two deletions back without a call, the torrent is unregistered for the two minutes of the note, as after any other deletion that is rolled back.
