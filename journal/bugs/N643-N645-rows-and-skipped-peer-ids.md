# N643 to N645: a skipped peer id, and rows that are dropped or used up

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** N643: the late requests of a skipped peer id counted 150 MiB and two snatches for 100 and one. N644: a client took a new peer id at the old tracker, and 400 counted for 200 after its row was imported. N645: a copy of its last announce used the row up, with the same result.

**Cause.** The hand-over to a new peer id did not know that the skipped id's span was counted, or that a row had been dropped. A row was deducted from the next announce that seemed present, even a known copy.

**Fix.** A record that has taken a run over leaves its top, and its snatch, to a peer id that is first heard below that. Any row of a member's ends the handing on of its records in that swarm. A copy that adds nothing leaves a row alone.

**What was weighed.** The tester advised undoing the hand-over, since N640, N643 and N644 all came from it. It was kept, because without it a client that draws an id for each announce counts nothing (N31), and all three are mended.

**Test.** `TestTheLateRequestsOfASkippedPeerIDAddNothing`, `TestARowUnderANewPeerIDEndsTheHandingOn` and `TestACopyDoesNotUseUpATransmissionsRowOfASecondMove`.

**Cost.** A client that renames itself in mid-run can lose a run whose `started` is lost, and one rise after an import.
