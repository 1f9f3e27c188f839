# N83: UNIT3D's donors lose hit-and-run immunity

**Found by.** The tester of users' reports.

**How it showed.** A donor's rows in `history` lost `immune` at the first announce, and new rows lacked it.

**Cause.** The bridge asked only the member's group. The site's own announce also asks whether the member is a donor.

**Fix.** It asks both, in one expression for all three statements.

**Test.** `TestADonorsRowsAreImmuneToWarnings`.

**Cost.** None is known.
