# N242: revoking every machine left a member suspect

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** After a new passkey and five revocations, a member with no win left read `suspect` and `passkey_replaced`.

**Cause.** That referral is stored, and voiding evidence never cleared it.

**Fix.** It ends when the remaining bets are below the bar.

**Test.** `TestRevokingEveryMachineEndsARetest`.

**Cost.** None.
