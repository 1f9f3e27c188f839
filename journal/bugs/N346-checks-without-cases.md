# N346: a check of the black box fails now and then for lack of cases

**Found by.** Repeated runs of CI's scenarios.

**How it showed.** `TestRestoresToRandomMomentsOfSplits` failed with no case for "earlier verdicts are unchanged".

**Cause.** A fault was trusted to last until some verdict had been read, but it also stops verdicts. The first restored moment came before any.

Reading showed a second such risk. A convict's twelve trials began at once, and are often the only cases of their check. Claims on both sides of a window's end make no case, so one slow moment could have lost them all.

**Fix.** Every backup now waits until a verdict has been read, and the convict's trials are spread over half a window. No check changed.

**Test.** The scenarios themselves. The first moment has had over 30 cases since.

**Cost.** The faults of `TestRestoresToRandomMomentsUnderFaults` begin about 3 s later.
