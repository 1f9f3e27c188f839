# Two ways in which a tour missed a piece, and an old gap that marked the present

**Found by** the tester of tours and witness sessions, by reading. Each was then shown by a test.

**A tour's late report.** A tour's word counts only for its booked members, and the shard forgot those a deadline after the tour. A machine that was down for longer delivered its spool to no effect:
the pieces were not paid, and the surpluses stayed held. The session's grant, which lasts as long as a report can come, keeps the members when the tour is forgotten. That costs up to 96 numbers for each tour with a missing report.

**A member that is listed again.** The witness gave an endpoint up for good when one poll left it out, as another audit or a restart of its client does. The member then stayed booked, and unasked, until the tour ended. It gets a new share of the take.

**A gap of level 2.** Such a gap has no recorded end in the shard's time, so the part before a late report in it was taken to end at that report's arrival. A finished stay could thus mark new claims for a whole horizon.
It gets the bound that the whole gap has.

**Tests.** `TestAToursLateReportCountsForItsMembers` and `TestSliversInAGapOfLevel2MarkNoLaterClaim` in `internal/core/torrent` and `TestATourAsksAMemberThatIsListedAgain` in `internal/witness` fail without the fixes.
