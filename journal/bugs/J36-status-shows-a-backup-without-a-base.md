# J36. The status showed a backup that held nothing

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** A store had no room for the first base, and the status said that its backup reached a moment.

**Cause.** A place without a base was dated from when it was first heard, for the alert, and the status read the same date.

**Fix.** The status gets 0 for such a place, and says that it has nothing to restore. The alert keeps its date.

**Test.** `TestEachPlaceOfABackupHasItsOwnLag` in `internal/api`, and `TestABackupWithoutABaseReachesNoMoment` in `internal/upkeep`.
