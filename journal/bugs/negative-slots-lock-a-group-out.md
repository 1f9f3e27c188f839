# A negative limit on slots locked a group out

**Found by** the fourth tester of the clients and connectors, as a lead.

**How it showed.** UNIT3D's form takes any integer for a group's download slots, and its own announce code reads a negative one as no limit. With -2 the tracker refused the members' lines, so they could not announce.

**Cause.** The bridge passed the number on, and the API takes only -1.

**Fix.** The bridge sends -1 for any negative number.

**A wrong guess.** One copy of UNIT3D-Announce exempts lifetime donors from the limit, and we built that too. The commit that the bridge follows does not, so it was taken out.

**Test.** `TestANegativeLimitOnSlotsIsNoLimit` in `internal/endtoend`.
