# N21 (R14, N105, N106): a late request makes a total too high

**Found by.** The tester of plain histories, and for N105 and N106 the tester of the core.

**How it showed.** A deaf client reported 100, 200, 300 and 400 MB, the 100 came after the 200, and 600 were counted. N105 is the same for an unmeasured client before its second echo, and N106 for two late requests whose redirects nobody reads.

**Cause.** The axiom Grace took every new request for fresh, so a lower counter proved a reset.

**Fix.** From level 5, a request that has no more than the latest gets no grace unless a start has come since, its `left` has fallen, or it is Transmission's under another id or URL (`proof/late.go`). Only an echo or a ticket can then place it.

Our first version lost a run whose start was heard just before the switch, since earlier levels note no starts. The upgrade from 2b0a0042 showed that in 2 of 1,367 totals. A stopped client therefore keeps the old rule until its next reading.

**What is left.** This is half of the fix. Grace still applies around a start, so a late `started`, or a late request of the run before a resume, counts too much. A retry that follows its redirect after the `stopped` does too (N189). [The larger attempt](../counting-by-series.md) failed.

**Cost.** A deaf client that follows no redirect, and whose resume is never heard, loses that run up to its old counter. A deaf client's record has up to five more bytes.

**Test.** `TestOneRunIsExactHoweverLateItsAnnouncesAre` and `TestADeafClientThatResumesJustBeforeTheSwitchToLevel5LosesNothing`. The rest is `TestKnownBugALateRequestAroundAStartCountsTooMuch`.
