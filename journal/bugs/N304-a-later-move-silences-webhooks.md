# N304: a cluster that was once restored posted no events in a later move

**Found by** the tester of the fixes to operators' tools.

**How it showed.** After a restore had gone live, setting `--moving-in` again held every webhook back.

**Cause.** The guard against a rehearsal's events took any move with a time of restore for the restore's own, and that time stays for good.

**Fix.** A restore sets a flag in the directory, which ends with its move. Only that holds events back.

**Test.** `TestARehearsedRestorePostsNothingOfItsOwn`.

**Cost.** One bit in a snapshot section of feature level 5.
