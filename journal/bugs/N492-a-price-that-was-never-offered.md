# N492: a download across a restore got a price that was never offered

**Found by** the tester of the fix of [R56](R56-a-lost-freeleech-is-charged.md), which brought it, on real processes.

**How it showed.** A torrent's discount of 50% ended, and a member's began. The download was charged 25%.

**Cause.** The lowest multiplier was taken over every combination of past values, also of different times.

**Fix.** Only values of one moment are combined.

**Test.** `TestADownloadUnderALostRuleIsChargedByTheRuleThatTheSiteRepeats`.

**Cost.** None is known.
