# N40: copy earns seeding time

**Found by.** The tester who checked clients' records against the promises.

**How it showed.** A dead seeder with `seq` had 90 s of seeding time for 30.

**Cause.** Stale requests earn seeding time too.

**Fix.** Under the rule `PresenceApart`, [the listing has an order of its own](../presence.md). A number that is not the highest so far, or an id that a later echo has overtaken, renews nothing unless it brings new bytes.

**Cost.** A script that repeats one `seq` for ever now lapses from the lists.

**Test.** `TestWithSeqACopyEarnsNoSeedingTime`.
