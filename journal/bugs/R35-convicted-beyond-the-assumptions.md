# R35: an honest member is convicted beyond the assumptions (open)

**Found by** the adversarial reviews of the audits.

**How it showed.** Three lying machines, or an enemy who learns each length, win every bet.

**Cause.** The member's trials then equal a cheat's, byte for byte.

**No fix.** [Leaving out a third machine](K37-assumptions-of-conviction.md) only moves the limit, and nothing new was built. The twin gets the unsafe answer, so it does not excuse the bug. Only convicting nobody would be safe in both histories.

**Test.** `TestKnownBugBeyondTheAssumptionsAnHonestMemberIsConvicted`.

**Cost.** None, since nothing changed.
