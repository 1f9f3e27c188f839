# R36: a thief passes for the owner (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** A thief triples its count from the address of an owner who has never announced, and the owner is convicted.

**Cause.** The site confirms the only endpoint that the passkey has had. An owner who cheats sends the same.

**An attempt was not taken.** We asked for a new passkey before every conviction. That spares this owner, though not one whose thief can log in. Four small communities, whose staff replace a passkey within two hours, convicted 5 triplers in place of 6, and paid them the same.
But no conviction then comes without staff, and confirmed addresses mean nothing. Conviction at once is a documented promise, and its tests failed. A site that confirms no address has this rule today.

The two send the same, so any rule that spares this owner makes that cheat wait for a new passkey too. We know no other remedy.

**Test.** `TestKnownBugAThiefAtTheOwnersAddressGetsTheOwnerConvicted`, and the twin `TestTheseHonestMembersSendWhatATriplerDoes`.

**Cost.** None, since nothing changed.
