# An honest member can be convicted outside the stated assumptions

**Found by** the adversarial reviews of the audit, by reading.

**How it showed.** Three lying machines, or an enemy that learns the secret length, can win bets against an honest member. A thief can get an owner convicted who has been absent for 91 days, and can stop an active owner's credit.

**Cause.** The bound on convictions assumes at most two lying machines and a secret length. After 90 days a thief's endpoint is the passkey's only one.

**Fix.** None. Three machines must be able to convict, and the judge cannot tell three that lie from three that do not. The design asks that credit stop at the bar.

**Test.** None is expected to fail, since the design prescribes each outcome. `TestTwoHostsConvictNobody` in `internal/core/judge/v2/conviction` pins the limit: two machines never convict, and three do.
