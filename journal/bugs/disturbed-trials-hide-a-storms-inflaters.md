# Leaving out disturbed trials hid a storm's inflaters

**Found by** the tester of the late changes. It came from the fix for [disturbed trials](disturbed-trials-pass-for-a-steady-multiple.md).

**How it showed.** A storm of 170 had 16 members that tripled their claims, and one slow founder. The honest were paid 86% at interval 14 and 91% at interval 20, where they had had 97 to 99%.

**Cause.** A trial is marked as disturbed if a leecher could have downloaded, whether or not it did. The belief left out all such trials, so several inflaters stayed `good`, and the gap fell on the fastest honest members.

**Fix.** A leecher takes blocks of 16 KiB, and a tripler's excess is under half of that in seven trials of ten. Such a trial counts, disturbed or not.
We first drew the line at a whole block, but real libtorrent showed an innocent excess of 16,370 bytes.

**Result.** On real processes the honest had 100% at interval 14, in one run with each line. The storm of 141 honest libtorrent clients with slow lines had no suspect, in one run with the wider line.

**Cost.** The tail of a block can fall into an honest member's trial, and one of 78 bytes was seen. Two such trials from different machines lower its odds. Three like multiples made it suspect, which has [a fix of its own](tails-of-blocks-make-a-suspect.md).

**Tests.** `TestAnExcessOfFarLessThanABlockLowersTheBeliefAndMakesNoSuspect` in `internal/core/judge/v2`. `TestAnExcessBesideOtherLeechersIsNoSteadyMultiple` had excesses as small as 128 bytes, and now has whole blocks.
