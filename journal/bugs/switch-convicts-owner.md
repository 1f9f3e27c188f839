# The switch to level 3 convicts an owner on a replaced passkey's bets

**Found by** the tester who tried to break the fix of F1, which caused it.

**How it showed.** A thief's wins, one of them called, had taken a passkey to the bar. The owner was paid under a new passkey, and was convicted by its first verdict after the upgrade.

**Cause.** The switch marked each removed win as one that had dialled the sole endpoint, so that it would ask for no new passkey. The replay then reached a conviction on the thief's other wins, and ignored the retest.

**Fix.** A removed win still shows that a thief may have had the passkey. Only a record below or at the bar is replayed. One whose passkey was replaced keeps its retest, and loses its conviction if a win under the new passkey is in doubt.

**Cost.** A member with a removed win among its bets needs a new passkey before it can be convicted.

**Tests.** `TestTheSwitchRaisesNoStatus` in package `conviction`.
