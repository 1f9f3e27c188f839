# N166: peers stay active after a restore, and snatches appear

**Found by.** The tester of the bridges' fixes, on two of six new seeds of the connectors' load under faults (7162 and 7166, with a restore and clients that stop).

**How it showed.** The site kept peers active that had stopped, and had a few snatches that no client made. The fifth release fails the same comparisons on seed 7162.

**Cause.** It is not traced. The likely one is a `stopped` that the restore lost.

**State.** It is open, and has no test yet.
