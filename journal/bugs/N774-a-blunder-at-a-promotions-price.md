# N774: a blunder at an earlier promotion's price takes that one's late upload (open)

**Found by** the tester of [the fix of N810](../repricing-beside-other-changes.md), on real processes. It is what that fix leaves of N810.

**How it shows.** Upload waited from a true promotion, and counted after a blunder with the same multiplier. The repricing left 52 MiB of 62.

**Cause.** A claim goes to the nearest time with its price. A meant one wins only within the claim's window.

**What failed.** Letting a meant one win anywhere in the claim's period made the tester's case exact. But a client that was silent between two equal blunders then kept the second's surplus, and `TestTwoEqualCorrectionsOfLateUploadAreBothMade` failed. It was not kept.

**Remedy left.** That wider rule could apply only to a claim that was counted while its price was not in force, and so has waited. An exact one needs the time of the price in a window's claims.

**Test.** `TestKnownBugABlunderTakesTheLateUploadOfAnEarlierPromotionAtTheSamePrice`.

**Cost.** None, since nothing changed.
