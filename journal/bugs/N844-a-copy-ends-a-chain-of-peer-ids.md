# N844: a late copy ends a chain of peer ids (open)

**Found by** the tester of the fixes of prices and counting.

**How it shows.** A deaf client that takes a new peer id for each announce had 600 of 1,300 MiB counted, after one announce was copied past the next.

**Cause, by reading.** A new peer id goes on from its member's record that was heard last. That is the copy's, which has handed its run on already. The new record then has no start, and so hands nothing on either.

**Not fixed.** The latest record that has not handed on could be taken. That was not tried.

**Test.** `TestKnownBugALateCopyEndsTheRisesOfAClientWithAPeerIDForEachAnnounce`.

**Cost.** None, since nothing was changed.
