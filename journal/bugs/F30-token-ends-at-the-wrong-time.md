# F30: a freeleech token ends without its snatch, outlives it, or is charged

**Found by.** The testers of the clients, the reports and the bridges.

**How it showed.** A seedbox's routine announce ended a token that was meant for a download at home. A snatch at a restart left the token. A resent `started` that counting held back ended the token, and 4.6 of 16.8 MB were charged.

**Cause.** The front end guessed the snatch from one request. Bytes that were held back took the multipliers of the announce that released them, so the end of any freeleech did the same.

**Fix.** From level 3 an announce carries its token's grant and the multiplier without it. The shard spends the grant when it counts a snatch, charges from then on, and has the directory drop the token. Held bytes are kept in lots under their own multipliers. See [the decision](../announce-terms.md#tokens).

**Cost.** Three small commands for each tick in which a shard has spent a token. The token leaves the API's list up to a second after it has stopped working.

**Test.** `TestATokenEndsWithTheFirstSnatchUnderIt`, `TestASnatchAtARestartEndsAToken`, `TestASpentTokenLeavesTheListWithoutAnotherAnnounce`, `TestASnatchSparesATokenThatIsGrantedAfterIt`, `TestHeldBytesKeepTheMultipliersUnderWhichTheyWereAnnounced` and `TestAResentStartKeepsItsMultipliers`.
