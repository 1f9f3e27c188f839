# N320 to N322: faults of N31's fix

**Found by.** The tester who attacked it.

**How it showed.** N320: late requests under an old or a skipped peer id counted 400 MB for 300. N322: a new peer id after a further import counted 500 for 200. N321: the rise is still lost if the id changes at the first announce after a start, or the record began in mid-run.

**Cause.** The old record went on counting after it had handed on, and the hand-over ignored what another tracker had paid.

**Fix.** A series that has handed on counts nothing more. Nothing is handed on across a missing announce, or from a record with an imported row. N321 is open.

**Test.** `TestANewPeerIDUnderTheSameKeyLosesNoRise` for N320, and `TestKnownBugANewPeerIDJustAfterAResumeLosesARise`. `TestANewPeerIDTakesOverNoRiseThatAnotherTrackerHasPaid` for N322 counts 500 without its fix.

**Cost.** Those clients lose the rise, as in the fifth release.
