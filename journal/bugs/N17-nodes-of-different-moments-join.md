# N17: nodes restored to different moments join each other

**Found by.** The tester of backups.

**How it showed.** Three nodes with `--until` values 2 ms apart all served, with three values of `restored_to`.

**Cause.** The founders' digest had each group's last entry, while the directory also holds the moment.

**Fix.** The digest has the moment too. Its revision has risen, since this release restores another state than the last.

**Test.** `TestFoundersShareAnOriginOnlyIfTheyRestoreOneMoment`.

**Cost.** None.
