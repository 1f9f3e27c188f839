# A lapse in audits paid claims that waited for a piece

**Found by** the developer of storms, in tracing what simulated fakers were paid.

**How it showed.** A faker's claim was held while witnesses were at work, and was paid at age 64 or 256, once its shard had had no assignment for a while.

**Cause.** The rule asked whether witnesses could audit at the time of each new look, and not at the time of the claim.

**Fix.** From level 3 a period remembers that they could.

**Cost.** One flag in each period. If a site gives up its witnesses for good, such bytes stay held until a pardon.

**Test.** `TestAnOutageOfTheWitnessesPaysNoClaimThatWaitsForAPiece` in `internal/core/score/v2`. `TestAKnownFakerLeavesALateSeederItsBacking` had passed only through this fault. Having its seeder send a piece [hid a loss](small-honest-seeders-held-for-timing.md), and was undone.
