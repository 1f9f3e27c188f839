# R64: replay took some prices as recorded (fixed in part)

**Found by** a review of the promises.

**How it showed.** Replay believed a wrong price of level 5, if its member had had over 1,024 holds at the switch.

**Cause.** The step that records those holds waited in the member's account, so its size was limited.

**Fix.** That step goes to the archive at once, with all of them.

**Test.** `TestReplayRecomputesPricesHoweverManyHoldsAMemberHadAtTheSwitch`.

**Cost.** One step of about 40 bytes for each hold, once.

**Open.** Prices of level 4 are believed (`TestKnownBugReplayBelievesThePricesOfLevel4`). Its history lacks the times at which site ids changed, and any step that moved only holds, so recomputing could report differences in a sound history. One simulated community had no such step, so that may be rare. The recomputation was not built.
