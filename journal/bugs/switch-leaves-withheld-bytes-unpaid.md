# The switch lifts a stop of credit and does not pay what it withheld

**Found by** the tester who tried to break the fix of F1, which caused it.

**How it showed.** A member at the bar on called trials became `not_dialled` at the switch, and fell silent. Its 8.4 MB of backed bytes stayed held until it claimed again.

**Cause.** Only a finding or a revocation paid what was owed.

**Fix.** The switch's own step pays it. The switch also takes a member out of its retest if no dialled bets had reached the bar, or the first theft of its passkey would have convicted it.

**Cost.** None.

**Tests.** `TestTheSwitchToLevel3RefersWhatANeighbourMayHaveWon` in `ledger`, and `TestANeighboursVictimIsLeftInNoRetest` in `conviction`.
