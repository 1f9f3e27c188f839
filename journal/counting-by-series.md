# Sorting a deaf client's readings into runs

**The problem.** No delay, order or repetition of requests may raise a total (N21), so the axioms Grace and Opening should go.

**The attempt.** A second counter for deaf clients sorted their readings into runs. Only a start began a run. A reading counted at once if no earlier run could have sent it, and otherwise by the client's pace, or in a sweep. The sweep also ended the wait behind a missing `seq` (N26), and a base counted once its overtaken start arrived. It is in the history as the commit "Sort a deaf client's readings into runs", which the next one reverts.

**What it did.** None of 2,373 generated histories on real processes was too high, against 60 for the fifth release. R9 fell from 1 in 500 to about 1 in 100,000, and R11's two cases were no longer too high.

**Why it was not kept.** It added about 1,000 lines of cases, and the black-box check failed: 12 of 778 totals were low after the upgrade from 2b0a0042, and restores to random moments lacked bytes that waited. `history-bounds.txt` grew by 145 lines, and 25 exact seeds lost bytes. Its tester found these, in MB:

| find | history | counted | fifth release |
| --- | --- | --- | --- |
| N180 | First heard in mid-run, and then downloads again | 5,100 of 130 | exact |
| N181 | One late announce after a resume | 533 of 298 | high |
| N182 | A restart within 125 s of the first request | 0 of 200 | exact |
| N183 | A sleep or a forced announce, and then a pause | 1,000 of 1,400 | exact |
| N184 | The resume's `started` is lost | 500 of 900 | exact |
| N185 | A crash, and then an idle interval | 600 of 1,100 | exact |
| N186 | A late request under the old key, after the switch | 513 of 283 | high |
| N187 | A resume just before the switch | 400 of 697 | exact |
| N188 | Deleted, and downloaded again | 500 of 800 | exact |
| N189 | Kept totals with a copied `started`; a retry that follows its redirect after the `stopped` | 3,400 of 1,700; 1,428 of 768 | exact; high |

**What was kept.** [A narrow rule](bugs/N21-late-request-raises-a-total.md) of 30 lines, which changed no existing test. N181, N186 and N189's second half are therefore still open. N184 is that rule's cost too.

**For the next attempt.** A client's pace is no evidence: sleeps, forced announces and idle intervals all broke it. Counting a base after the fact needs proof that the start was that run's. The sweep stands alone, but bytes that wait for it must be allowed for by the promise of totals within 5 s. A new `key` shows a reset, and the record does not yet use it for that.
