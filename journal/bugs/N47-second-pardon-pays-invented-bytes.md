# N47: a second pardon let invented bytes be paid

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** A late download for pardoned bytes paid 2,048 MiB that were invented on another torrent.

**Cause.** The scorer guessed from a window's number which claims a pardon had paid, and two pardons had the same number.

**Fix.** The scorer releases whatever is backed, and the ledger drops the part that a pardon has paid. See [named releases](../named-releases.md).

**Test.** `TestEachClaimIsPaidWhatBacksItAtItsOwnPrice`.

**Cost.** None.
