# R35: an honest member is convicted beyond the assumptions (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** Three lying machines, or an enemy who learns each length, win every bet.

**Cause.** The member's trials then equal a cheat's, byte for byte.

**An attempt failed.** We left out the three largest totals of single machines, and not two. Three liars then convict nobody, but neither does any site with three machines: its cheat stayed below the bar for 1,000 trials.
Four liars take their place, and the enemy who learns the lengths needs no machine. With twelve machines, four small communities convicted the same 6 of 15 triplers. So it moves the limit by one machine, and gives up the promise that three can convict.

The twin gets the unsafe answer, so it does not excuse the bug. Only convicting nobody is safe in both histories, which `policy set --enforcement hold` does.

**Test.** `TestKnownBugBeyondTheAssumptionsAnHonestMemberIsConvicted`.

**Cost.** None, since nothing changed.
