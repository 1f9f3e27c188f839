# S53. A waiver was for good, and a split or a replacement left a dead voter unsuspended

**Found by** the review of the first design of suspensions. The last two were known issues.

**How it showed.** Beside a dead node, a partner that had once started without its disk needed a vouch at each reboot. So did any reboot just after a split, or just as a rebuilt replica took the dead one's vote.

**Cause.** Nothing followed a waived suspension, a child began without one, and a swap ended it as soon as it was logged.

**Fix.** A waived suspension is renewed, a child inherits it, and it lasts through the swap. See [one notion of a dead voter](../one-notion-of-death.md).

**What is left.** The first return of the partner's disk still needs a vouch. A survivor still stays down beside an empty node and a dead one, and five replicas suspend nobody.

**Tests.** `TestAWaivedSuspensionIsRenewedOnceBothPartnersKeepUp`, `TestARebootJustAfterASplitBesideADeadNodeNeedsNoOperator` and `TestARebootAsADeadVoterIsReplacedNeedsNoOperator` in `internal/faultsim`.
