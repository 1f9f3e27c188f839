# N603: late requests of a doubted run count twice

**Found by** the tester of the core, on real processes, and by sorting 150 generated histories that were too high by the line that had raised them.

**How it showed.** A deaf leecher's `stopped` and then its last announce came after the next run had begun. 3,000 MiB counted for 1,950.

**Cause.** A `stopped` that fits two legs goes to the later one, and the earlier keeps the lower top. A late request then raised that leg again. Four rarer mistakes were of the same kind, in that they took a guess about a leg for a fact.

**Fix.** Such a leg is of neither run in particular, and no request adds to it. Further:

- A `stopped` does not end a leg if it passes only by a dip, and `left` has risen by more than that dip.
- A `started` with bytes under a new key begins no run after a `stopped`, since a further URL sends that.
- A `stopped` with just an earlier leg's counters is that leg's, if it comes to another URL under a new key.
- Transmission 3 draws a peer id at each resume, so a start under its running one needs announces at its pace.

**Test.** `TestALateRequestOfADoubtedRunCountsOnce` and `TestTheLateStartOfAFurtherURLBeginsNoRun`. The rule on equal counters has `TestAStoppedAtAnotherURLWithAnEarlierRunsCountersIsThatRuns`, which counts 1,020 for 560 without it. It took the too-high histories from 65 to 59 of 40,000.

**Cost.** Mirrored Transmissions lose up to 0.07 points more of their upload on a faulty network.
