# By hand 9: A ring's notes leave with its lowest member

**Found by** a tester who used the console.

**How it showed.** After a pardon or a dismissal of that member, the open case lacked them. After its erasure they were gone for good, and the case took no more.

**Cause.** A case has no identity, so its page kept notes on the member that names it.

**Fix.** From level 7 each member of the case gets a copy, under one id. A note on one member still ends with that member's erasure, since it may say who that is. One that is written on the case's page, or with `case`, stays with the others.

Keeping every copy after an erasure was built first. An existing test showed that it broke the promise that an erasure removes staff's notes.

**What is left.** Notes from before the switch have no copies. A case of over 200 members gives copies to 200.

**Cost.** Each copy counts toward the 16 MiB for all notes. Adding a note needs every member shard.

**Tests.** `TestANoteStaysWithTheOthersOfItsCase` and `TestACasesNotesOutlastItsLowestMemberInChromium`.
