# N150: charged bytes were billed again beside a web seed

**Found by** the tester of these fixes, on real processes.

**How it showed.** A client reported 15 MiB that staff had charged, and was billed 30.

**Cause.** The fix of N50 set a report against a charge only beyond all that the member had fetched, which includes a web seed's bytes.

**Fix.** A run's reports are set in full against what was charged of that run. The bound applies only to what earlier runs left unreported.

**Test.** `TestARunThatReportsItsChargedBytesBesideAWebSeedPaysOnce`.

**Cost.** If a new run's `started` is lost, its download is set against the charge, in the member's favour.
