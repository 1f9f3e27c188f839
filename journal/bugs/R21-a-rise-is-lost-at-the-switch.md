# R21: Transmission loses a rise at the switch from level 2

**Found by.** The generated switches of level.

**How it showed.** After runs of 100 and 20 bytes, a `stopped` of 50 made 120 of 150.

**Cause.** Level 2 has read all tiers as one, so that `stopped` may be from a tier that missed the pause.

**Attempt.** It is open. Doubting only a `stopped` that can hold all earlier runs made this history exact. But a tier that was added at 70 bytes, and has been down since, sends the same and would count 150 of 120. So it was not kept.

**Test.** `TestKnownBugAResumedTransmissionLosesARiseAtTheSwitch`.
