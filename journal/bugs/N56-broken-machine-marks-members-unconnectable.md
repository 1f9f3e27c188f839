# N56: a machine that reached nobody marked members unconnectable

**Found by** the tester of witnesses, on real processes.

**How it showed.** Five and seven of twelve members with open ports read `connectable: false`.

**Cause.** The planner gave audits to every live machine.

**Fix.** While another machine does reach members, one that reaches nobody gets only trials and watches, whose silence blames nobody. If all reach nobody they all stay in use, or a few fake seeders could switch the audits off.

That left the 20 silences that it takes to flag a machine. So a port now reads as closed only on a second machine's word, or at a draw's third silence.

**Test.** `TestAMachineThatAloneReachesNobodyGetsNoTries` and `TestOneMachinesSilenceClosesNoPort`.

**Cost.** A closed port shows about two intervals later, or ten with one machine. Until it is flagged, a broken machine still uses up some of a draw's five tries, which go to the machines in turn.
