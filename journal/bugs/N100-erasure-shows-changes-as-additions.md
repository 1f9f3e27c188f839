# N100: after an erasure, the audit log showed changes as additions

**Found by** the tester of the staff API, on real processes.

**How it showed.** The change of an erased member's multiplier read `added`.

**Cause.** An erasure deletes the member's rows of edits, and an addition has none either.

**Fix.** An erased member's entries read `erased_values`.

**Test.** `TestAnErasedMembersChangeIsNotShownAsItsAddition`.

**Cost.** None.
