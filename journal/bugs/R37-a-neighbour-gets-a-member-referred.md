# R37: a neighbour gets an honest member referred (no fix)

**Found by** a tester, with a real libtorrent.

**How it showed.** A user of the same seedbox read trials by TCP, and downloaded a multiple of each.

**Cause.** A tripler without uTP has the same trials.

**No fix is possible.** Both go to staff, and both are still paid what downloads back.

**Test.** `TestKnownBugANeighbourGetsAMemberWithoutUTPReferred`, and the twin `TestTheseHonestMembersSendWhatATriplerDoes`.

**Cost.** None, since nothing changed.
