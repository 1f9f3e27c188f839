# An honest member can be convicted outside the stated assumptions

**Found by** the adversarial reviews of the audit, by reading.

**How it showed.** Three lying machines, or an enemy that learns the secret length, can win bets against an honest member. A thief can get an owner convicted who has been absent for 91 days, and can stop an active owner's credit.

**Cause.** The bound on convictions assumes at most two lying machines and a secret length. After 90 days a thief's endpoint is the passkey's only one.

**The absent owner is fixed.** From feature level 3 a passkey's second endpoint never ages out, so staff are asked for a new passkey first, which the thief does not get.
The cost is that a cheat who has ever moved needs that step too. Its credit stops at the bar all the same. `TestASecondEndpointAsksForANewPasskey` in `internal/core/ledger` shows it.

**No fix is possible for three parts.** In each, the honest member's history equals, event for event, that of a tripler who must be convicted.

| the honest member | what the cluster sees | test, expected to fail |
| --- | --- | --- |
| never announced, and a thief triples under its passkey | one endpoint, dialled in every bet, that claims 3 t | `AThiefConvictsAnOwnerWhoNeverAnnounced` |
| is asked for 3 t by three machines that report t | three machines' bets won | `ThreeLyingMachinesConvictAnHonestMember` |
| serves t to the witness, and 2 t to an enemy who has learned t | a claim of 3 t in every trial | `AnEnemyWhoLearnsTheLengthConvictsAnHonestMember` |

Asking for a new passkey before every conviction would mend the first, but no conviction would then come without staff, which the design requires. Leaving out three machines in place of two would move
the second to four liars, and a site with three machines could convict nobody. For the third, the witness already reads nothing and keeps its buffer small, and the rest of the leak is outside the cluster.

**Stopped credit breaks no promise.** The design stops credit at the bar. The backed bytes that are withheld are paid after the first trial under the new passkey, so the owner's credit is delayed and not lost.

**Later.** Feature level 4 [spares the owner who never announced](../owners-evidence.md), by asking the site. The other two cases have a test that shows their twin.
