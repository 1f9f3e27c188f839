# N16: `verify` prints periods that cannot be restored

**Found by.** The tester of backups.

**How it showed.** With a segment missing, `verify --allow-gaps` printed the whole time as restorable, and without the flag it printed no period.

**Cause.** The periods came from the manifests alone.

**Fix.** Each base covers the time up to the first damaged segment after it, and nothing if a snapshot is damaged. `verify` prints what is left also when it fails.

**Test.** `TestEveryPeriodOfADamagedBackupCanBeRestored`.

**Cost.** None.
