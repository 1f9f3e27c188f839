# R22: a deaf Transmission loses bytes with no fault

**Found by.** The generated histories.

**How it showed.** Clients that announce every 20 s, and resume as often, lose parts of runs.

**Cause.** It is not fully traced. In the seeds that we read, several runs lie within one patience, so tickets cannot order them.

**Attempt.** It is open. Neither 16 facts in a record in place of 8, nor dropping the doubt of a retried `stopped`, made any of the test's three seeds exact.
Adding up version 3's runs by their peer ids, apart from the facts, is untried.

**Test.** `TestKnownBugADeafTransmissionLosesBytesInGeneratedHistories`.
