# N130: a throttling store is called damaged

**Found by.** The tester of this round's fixes to backups.

**How it showed.** A store answered 503 for the history objects for 20 s. `restore --allow-gaps` left that sound history out.

**Cause.** The fix of N15 blamed an object that was refused six times while the head could be read. That was meant for a bad sector.

**Fix.** That guess is gone. Any failure to read fails the command, and the operator moves an object away that can never be read.

**Test.** `TestAStoreThatRefusesOneObjectForAWhileShowsNoDamage`.

**Cost.** A bad sector takes that step by hand.
