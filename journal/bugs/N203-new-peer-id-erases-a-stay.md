# N203: a new peer id erased a silent stay

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** A witness joined again a second after its stay's end, crashed, and returned under a new peer id. A claim in the unreported stay read `plausible`.

**Cause.** A join up to 2 s after a stay's whole length could pass for a retry. That slack was meant for a wrong clock, but a length does not depend on the clock's offset.

**Fix.** Feature level 5 has no such slack. The first attempt stopped trusting new peer ids at all, and marked complete verdicts in two existing tests.

**Test.** `TestANewPeerIDErasesNoSilentStay`.

**Cost.** A retry that is logged just after its stay has ended is waited for.
