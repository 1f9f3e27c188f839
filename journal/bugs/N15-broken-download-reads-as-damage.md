# N15: a broken download reads as damage

**Found by.** The tester of outside services and libraries.

**How it showed.** After one broken connection `verify` named a sound object, which the manual said to delete, and `restore` advised an earlier moment.

**Cause.** An object was read once, and every failure was the object's.

**Fix.** An object is damaged only if two reads give the same wrong bytes, or both find it missing. A failed read is repeated up to six times. If none is answered the command fails and says that this shows no damage.

**Test.** `TestABadDownloadIsNotTakenForDamage`, `TestDownloadsThatKeepBreakingOffFailWithoutAWordOfDamage`.

**Cost.** A damaged object is downloaded twice, and a broken download starts from the beginning.
