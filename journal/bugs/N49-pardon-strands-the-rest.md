# N49: what a pardon left held was never released

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** A verdict came between the look and the pardon. Its 2 GiB stayed held after their leecher had reported.

**Cause.** A pardon zeroed the unbacked bytes, which bound every release, and the scorer took the rest for pardoned.

**Fix.** The rest stays unbacked in the record. A pardon takes the oldest bytes, and none that were judged after the look. See [named releases](../named-releases.md).

**Test.** `TestEachClaimIsPaidWhatBacksItAtItsOwnPrice`.

**Cost.** None.
