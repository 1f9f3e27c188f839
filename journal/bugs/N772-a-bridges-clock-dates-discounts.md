# N772: a bridge with a wrong clock loses or repeats a freeleech at a restore (open)

**Found by** the tester of the operator's tools.

**How it shows.** On real processes, with the bridge's clock 5 minutes slow, a freeleech that a restore had lost was charged. With it 5 minutes fast, one that had ended before the backup was given again.

**Cause.** The bridge dates the discounts that it sees by its own clock, and compares that with the cluster's restored moment.

**Not fixed.** It should date them by the cluster's time, which the replies that it reads do not carry in their bodies. That was not tried.

**Test.** `TestKnownBugABridgeWithASlowClockRepeatsNoLostFreeleech` shows the first case, by moving the bridge's stamp.

**Cost.** None, since nothing was changed.
