# A lapse in audits paid claims that waited for a piece

**Found by** the developer of storms, in tracing what simulated fakers were paid.

**How it showed.** A faker's claim was held while witnesses were at work, and was paid at age 64 or 256, once its shard had had no assignment for a while.

**Cause.** The rule asked whether witnesses could audit at the time of each new look, and not at the time of the claim.

**Fix.** From level 3 a period remembers that they could.

**Cost.** One flag in each period. If a site gives up its witnesses for good, such bytes stay held until a pardon.

**Test.** `TestAnOutageOfTheWitnessesPaysNoClaimThatWaitsForAPiece` in `internal/core/score/v2`. `TestAKnownFakerLeavesALateSeederItsBacking` had passed only through this fault. Having its seeder send a piece [hid a loss](small-honest-seeders-held-for-timing.md), and was undone.

**The wait for a first audit** would have brought this back, since [a member that nobody has asked is paid at age 12](../who-gets-the-slack.md). So the planner tells every torrent shard in each round that witnesses are at work, and a window records the last pause of over two intervals. The wait starts again from there.
A message that witnesses are away would miss an outage of the planner itself. The cost is one small command for each shard and round. `TestAnOutageOfTheWitnessesDoesNotEndTheWaitForThem` in `internal/core/score/v2` and `TestWindowsRecordWhenWitnessesWereLastAway` in `internal/core/audit` show it.

**The same mistake elsewhere** showed when the tables were measured again: RatioMaster.NET was paid 6.4%, against 0.6% by the release. Once audits had lapsed, known fakers' charged downloads counted as evidence again, and backed each other's claims.
That rule now asks the period too, which gives 0.39% on the same seeds, 93000 to 93003. `TestAnOutageOfTheWitnessesLetsNoKnownFakersBackEachOther` shows it.
