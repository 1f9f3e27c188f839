# J5: Transmission loses a rise if its first announce with bytes is repeated

**Found by** the tester who checked clients' records against the promises. It is the cause of S1.

**How it showed.** A relaunched Transmission's `started` was lost, and so was the reply to its first announce, which it sent again. It was paid 201 MiB of 217.

**Cause.** A Transmission that is first heard with bytes gets a scale that begins very high, so that an older tier's counter cannot pass the base. Only the very first request was put on that scale. The repeat had no tracker id, and came within a patience, so nothing ordered it after the first. Its tracker id named a total far below the base, and the rise up to the next announce passed for bytes from before the base.

**Fix,** in two parts, under `RepeatedFirstAnnounces`. A relaunch needs no such scale, since nobody else can have counted any of its bytes, so it now begins at zero. For any other first announce, a repeat at the same URL, endpoint and peer id is ordered after the base, if it covers that, once its reply has come back.

The report's remedy, to give an exact copy its original's total, was not enough: a retry usually has more bytes, and a new peer that is no relaunch lost the same rise.

A first form ordered a repeat after every request that it covered. The oracle found three `stopped`s of two tiers that this counted too high.

**What is left.** Without a relaunch, the rise between the first announce and its repeat is not paid. An older tier with the same name sends the same requests, and another tracker may have paid that excess.

**Cost.** None that was measured. The short path is not touched.

**Test.** `TestARepeatOfAFirstAnnounceLosesNoLaterRise` plays 72 histories, of which 24 failed before.
