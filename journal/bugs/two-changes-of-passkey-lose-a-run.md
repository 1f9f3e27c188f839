# Two changes of a passkey lost a run

**Found by** the tester of the last counting changes. Release 79328b7 counted it.

**How it showed.** Stock Transmission 3 got a new passkey twice in one launch, each time by removing the torrent and adding it again. Runs of 10, 30 and 5 counted as 15.

**Cause.** The first change marked the peer's record as superseding an old URL, and the next run inherited the mark. Once that run's passkey was replaced too, its own `stopped` was dropped as the old URL's.

**Fix.** An announce under the passkey that the record last heard is never taken for one that was left behind.

**What is left.** If the third run's `started` overtakes the second one's `stopped`, the bytes are still lost: 15 of 45 count, where release 79328b7 counts 40.

**Tests.** `TestARunBetweenTwoChangesOfPasskeyIsCounted` and `TestKnownBugASecondChangeOfPasskeyCanLoseARun`, in `internal/core/torrent`.
