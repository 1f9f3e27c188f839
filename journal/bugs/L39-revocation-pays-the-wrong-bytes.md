# L39: A revocation pays the wrong bytes after a long time, or among merged holds

**Found by** the tester of credit, by reading the fix of J14. It was reproduced in the ledger's tests, and not on real processes.

**How it showed.** 2,560 windows after staff had released 4 denied MiB, a revocation paid 4 MiB of a later invention on that torrent. With merged holds, five of nine pairs of a denied and a late-backed claim were paid wrongly: four too little, and one too much.

**Cause.** Departures were swept, and denials were not. And a denial fell only by what its window's holds lacked, which says nothing once they are merged.

**Fix.** A torrent's departures stay while it has a denial. A denial keeps the size of its claim's other unbacked bytes, so backing that names its window lowers it exactly. Backing for a later window never does.

**What is left.** Backing for an earlier window still lowers a denial whose hold was merged, since the scorer names merged claims by their first window. That errs toward holding (`TestKnownBugBackingOfAnEarlierMergedHoldLowersADenial`).

A denial from before level 7 has no torrent, so nothing shows that its bytes were backed since (`TestKnownBugADenialFromBeforeLevel7CanPayOtherBytes`). Only a pass over each member's history could name those, and that was not tried.

**Cost.** One more number for each denial.

**Tests.** `TestARevocationLongAfterAReleasePaysNoOtherBytes` and `TestLateBackingOfMergedHoldsLowersOnlyItsOwnDenial`.
