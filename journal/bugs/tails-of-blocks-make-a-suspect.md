# The tails of blocks could make an honest member suspect

**Found by** a reviewer, who saw that [counting small excesses](disturbed-trials-hide-a-storms-inflaters.md) had reopened the first test of [disturbed trials](disturbed-trials-pass-for-a-steady-multiple.md).

**How it showed.** A member with a record and 3% of its bytes held had four disturbed trials, each with an excess of twice the request and under half a block. It turned suspect for a steady multiple.

**Cause.** A client with a rate limit counts part of a block, so a leecher can cause a small excess too. A tripler beside an idle leecher has the very same trials, and the rule took them for proof.

**Fix.** Holding can be undone, so such trials still lower the belief. But they count as two like multiples at most, and suspicion takes three. A tripler is still suspected by its bets, its gaps or an undisturbed trial.

**Cost.** In [a storm with 16 triplers](founders-disturb-each-others-trials.md), some turned suspect a few intervals later. None was paid a false byte.

**Test.** `TestAnExcessOfFarLessThanABlockLowersTheBeliefAndMakesNoSuspect` in `internal/core/judge/v2`. It replaces the test that wanted a suspect from this history.
