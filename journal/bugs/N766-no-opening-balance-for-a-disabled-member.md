# N766: a member that is disabled at the move gets no opening balance

**Superseded.** It is fixed: see [the bridge's smaller faults](../a-sites-zone-and-stops.md#smaller-faults-of-the-bridge).

**Found by** the tester of clients and connectors.

**How it shows.** Once the site enables such a member, its `opening_uploaded` is 0 for 5,000. No other total depends on that, and the site's own are right.

**Cause.** The bridge makes no row for a disabled member that the tracker lacks, and a balance needs one.

**Not fixed.** The pass that first adds a member could send its balance. That was not tried.

**Test.** `TestKnownBugAMemberThatIsDisabledAtTheMoveGetsNoOpeningBalance`.

**Cost.** None, since nothing was changed.
