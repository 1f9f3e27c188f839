# F91: one long prefix ends the move, or freezes the list of clients

**Found by.** The tester of the bridges.

**How it showed.** A blacklist row of over 20 bytes made the first run exit, and later kept every other row from taking effect.

**Cause.** The whole list is one change, which the tracker refused.

**Fix.** A row that is not text of 1 to 20 bytes is logged once and passed over. A refused step of a pass no longer holds up the later ones.

**Test.** `TestUnusableRowsHoldUpNoOthers`.
