# N601 and N602: the runs of a client that is refused

**Found by** the tester of the core, on real processes at an interval of 10 s.

**How it showed.** N601: a libtorrent paused and resumed under its old passkey, and then took the new one. 3,100 MiB counted of 3,600. N602: a refused client made a whole run, and fell silent in a longer one. 7,000 counted of 7,600.

**Cause.** Refusals bring no tracker id, and tickets order nothing within a patience. In N601 the last `stopped` also came to a new URL, and so passed for the first one's fail-over.

**Fix.** A `stopped` is no fail-over if it echoes the reply to an announce with more upload than the other `stopped` had.

**Still open.** N602 is R19's kind. The series could count it, but begins blind for a client that has echoed, and [then counts too much](N620-late-across-the-switch.md).

**Test.** `TestAStoppedUnderANewPasskeyEndsTheRunThatItsIDShows`, and `TestKnownBugARefusedClientLosesAQuickRun`.

**Cost.** None.
