# R36: a thief passes for the owner (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** A thief triples its count from the address of an owner who has never announced, and the owner is convicted.

**Cause.** The site confirms the only endpoint that the passkey has had.

**No fix.** An owner who cheats sends the same, but the answer is the unsafe one. Asking for a new passkey before every conviction would spare this owner, though not one whose thief can log in. It was not built, since no conviction would then come without staff.

**Test.** `TestKnownBugAThiefAtTheOwnersAddressGetsTheOwnerConvicted`, and the twin `TestTheseHonestMembersSendWhatATriplerDoes`.

**Cost.** None, since nothing changed.
