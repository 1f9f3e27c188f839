# A banned member's tokens were sent in every pass

**Found by** the fourth tester of the clients and connectors.

**How it showed.** A UNIT3D member was banned before the move, and had freeleech tokens. Each minute the bridge sent them, and the audit log got a row.

**Cause.** A member that is disabled and unknown is not registered, so the tracker skipped its tokens, and they seemed to be missing again. The same held on both sites for an erased member, and one without a usable passkey.

**Fix.** A pass grants tokens only to members that the tracker has, or gets in that pass.

**Test.** `TestTheTokenOfAMemberThatTheTrackerLacksWaitsForIt` in `internal/endtoend`.
