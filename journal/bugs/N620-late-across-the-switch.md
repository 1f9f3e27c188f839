# N620: a request that is late across the switch counts twice

**Found by** the tester of the clients, on real processes.

**How it showed.** A deaf client's `stopped` was overtaken by its resume, and arrived after the switch to level 5. 600 MiB counted for 300, where either level alone is exact.

**Cause.** The series began with the present run alone, and took a late request of an earlier one for its rise. It also took an unpaid fall that level 4 had seen last for a new run.

**Fix.** A series that inherits earlier runs is blind, and counts only for a client that tickets cannot date. An inherited fall that has added nothing is no run. Of 3,000 late histories with a switch from level 4, none of a client that follows redirects is too high, where 38 were. Behind a mirror 8 are, where 25 were.

**What failed.** Beginning such a series with no known endpoint made 4 of 100 modelled traders too high, which only `-seeds 100` of the black box's model showed.

**Still open.** The earlier levels keep nothing by which to know a past run's `stopped`. Making every series from level 2 blind took that level's too-high histories from 21 to 11, and their loss from 6.5 to 9.7%, so it was not kept.

The rule on an inherited fall also brought N724, which the tester of this fix found. A deaf Transmission that level 4 had left at 15,000 stays there, where it rose to 25,000 of the right 35,000. The rule was kept, since the bug that it mends counts too high. `TestKnownBugADeafTransmissionsUnpaidRunIsLostAtTheSwitch` shows it.

**Test.** `TestALateRequestAddsNoRunThatLevel4HasPaid`, and `TestKnownBugALateStoppedCountsAgainAcrossTheSwitch`.

**Cost.** Such a client is counted as at level 4 until it takes a new peer id. On that network it loses 7.4% of its upload, for 5.9%.
