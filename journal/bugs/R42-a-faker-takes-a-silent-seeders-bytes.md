# R42: a faker takes a silent seeder's bytes (open)

**Found by** the developers of the scorer, in simulation.

**How it showed.** A faker whose claim fits is paid the copy of a seeder that crashed. If the seeder reports late, both are held.

**Cause.** An honest seeder beside an idle one sends the same.

**Two attempts failed.** The tie has the safe answer. For the crash, we let a claim that has waited for a rival wait on, until its member has a good piece or record. These are changes in points, on 8 or 10 paired seeds from 5302001, with 200 members for two days.

| the wait goes on | community | honest bytes credited | fake bytes paid |
| --- | --- | --- | --- |
| where witnesses can audit | `flaky+vanishing+blocklists` | -0.15 ± 0.14 | |
| | `hard` | -0.02 ± 0.01 | |
| | `fakers+crashes` | +0.01 ± 0.01 | 0.00, from 0.00 |
| everywhere, measured without audits | `flaky+vanishing+blocklists` | -2.4 ± 1.5 | |
| | `fakers+crashes` | -0.15 ± 0.03 | -0.02 ± 0.01, from 0.62 |

So it takes from the honest and hardly from fakers. In the scorer's tests an honest newcomer beside a silent account got nothing, which any enemy could arrange.
A sealed window does not say whether a rival announced or lapsed, so both attempts also went on after a late rival was heard. Knowing that would not help the newcomer whose rival is gone.

**Test.** `TestKnownBugAFakerTakesTheCopyOfASeederThatCrashed` and `TestKnownBugAFakersEqualClaimHoldsALateSeedersCopy`, which play both histories.

**Cost.** None, since nothing changed.
