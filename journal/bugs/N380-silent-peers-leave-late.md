# N380: at short intervals a silent peer left up to 165 s late

**Found by** the connectors' load under faults, with clients that fall silent. The fifth release has it too.

**How it showed.** At an interval of 10 s, 1,406 peers were still active on the site after 12 minutes. The manual says 2.4 to 3 intervals, and never before 11 minutes.

**Cause.** A swarm was swept once in a quarter of a listing's life. That is the 0.6 intervals of the promise, but the floor of 11 minutes stretched it to 165 s. Our first guess, that the bridge missed lapses, was wrong.

**Fix.** From level 5 a swarm is swept every 0.6 intervals, or every 30 s if that is longer.

**Test.** `TestASilentPeerLeavesSoonAfterElevenMinutesAtShortIntervals`. The first case passes on real processes.

**Cost.** At intervals under 275 s, up to 5.5 times as many sweeps. Longer intervals are unchanged.
