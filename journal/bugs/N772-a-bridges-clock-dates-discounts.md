# N772 and N850: a bridge compares its own clock with the cluster's times

**Superseded.** From feature level 6 [a download across a restore is free](../free-across-a-restore.md).

**Found by** the tester of the operator's tools (N772), and the tester of N765's fix (N850).

**How it showed.** On real processes, with the bridge's clock 5 minutes slow, a freeleech that a restore had lost was charged. With it 5 minutes fast, one that had ended before the backup was given again. And with the database and the bridge on one machine that was 30 s ahead, a Gazelle token never ended, and paid for a second download.

**Cause.** The bridge dated discounts and ended peers by its own clock, and measured the database's lead against that. All three are compared with the cluster's times.

**Fix.** Each successful reply of the API has the cluster's time in a header, and the client follows that by as little as explains the reply. So a stall moves nothing, and a right clock is never corrected. We did not use `Date`, since a proxy replaces it and a node's own clock may be wrong.

**Test.** `TestABridgeDatesDiscountsByTheClustersClock` and `TestATokenEndsAtItsSnatchAlthoughTheSitesMachineIsAhead` fail without the fix. The first replaces a known bug's test that moved the bridge's stamp by hand, which no fix could have passed. `TestAClientLearnsTheClustersTime` covers the header. The testers' three scripts pass.

**Cost.** 33 bytes in each reply. A wrong clock is corrected only to about a second.
