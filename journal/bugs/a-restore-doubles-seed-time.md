# A restore writes UNIT3D's seed time twice

**Found by.** The tester of the changes to the bridges. It came with those changes, and was never released.

**How it showed.** The site had 131 s where the ledger had 69.

**Cause.** An entry's place in a member's history counted only bytes, so a lost entry with only seeding time was never undone.

**Fix.** The place counts seeding time too.

**Test.** `TestSeedingTimeThatARestoreLostIsNotWrittenTwice`.
