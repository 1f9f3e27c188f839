# R64: replay took some prices as recorded (fixed in part)

**Found by** a review of the promises.

**How it showed.** Replay believed a wrong price of level 5, if its member had had over 1,024 holds at the switch.

**Cause.** The step that records those holds waited in the member's account, so its size was limited.

**Fix.** That step goes to the archive at once, with all of them.

**Test.** `TestReplayRecomputesPricesHoweverManyHoldsAMemberHadAtTheSwitch`.

**Cost.** One step of about 40 bytes for each hold, once.

**Open.** Prices of level 4 are believed (`TestKnownBugReplayBelievesThePricesOfLevel4`). Its history lacks the times at which site ids changed, and any step that moved only holds, so recomputing could report differences in a sound history.

**What failed.** A prototype followed the holds of level 4, for members with fewer than 128 and none from earlier levels. It found the test's wrong price, and no difference among 1,200 members of four simulated communities, which had no unrecorded step.
With random findings that only change an excuse, it called 82 of 300 sound histories different. A release's history must replay identically, and nothing in it says whether such a step was left out, so the prototype was dropped.
