# L42. Busy groups starve a quiet one's snapshot

**Found by** a tester, by reading [the change that paces snapshots](../pace-of-snapshots.md). It was never released, and was not shown on real processes.

**How it could show.** On a node that cannot keep up with its saves, a quiet group's snapshot never came. Its entries, which hold addresses, then stayed past their 15 minutes, and could pin the shared log.

**Cause.** The pace made the choice pass over groups that had to wait. One that was due by age waited 0.8 s after every save, and one with a long log for nothing, so there never was such a gap. The test of this looked only at the order of urgency.

**Fix.** A snapshot that is due by age waits for nothing. Several may then follow one another, each at its usual rate.

**Test.** `TestAnOldSnapshotIsReplacedOnANodeThatCannotKeepUp` in `internal/cluster/replica`, which saw 47 saves pass it by.
