# N56: a machine that reached nobody marked members unconnectable

**Found by** the tester of witnesses, on real processes.

**How it showed.** Five and seven of twelve members with open ports read `connectable: false`.

**Cause.** The planner gave audits to every live machine.

**Fix.** While another machine does reach members, one that reaches nobody gets only trials and watches, whose silence blames nobody. If all reach nobody they all stay in use, or a few fake seeders could switch the audits off.

**Test.** `TestAMachineThatAloneReachesNobodyGetsNoTries`.

**Cost.** The 20 silences that it takes to flag a machine still count.
