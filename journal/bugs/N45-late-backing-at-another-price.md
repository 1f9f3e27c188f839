# N45: late backing was paid at another torrent's price (also R34 and R64)

**Found by** the tester that checked a record of requests against the promises.

**How it showed.** Twelve seeders were awarded from 88 MiB too little to 86 MiB too much, of 3,072. Replay saw no difference.

**Cause.** The judge inferred from a member's sums whether late backing was for bytes that the allowance had paid, and the ledger then took the count from any hold. Replay was given the recorded price.

**Fix.** The ledger remembers which bytes each advance paid, and tells the judge. Replay keeps the holds itself. See [named releases](../named-releases.md).

**Test.** `TestEachClaimIsPaidWhatBacksItAtItsOwnPrice` and `TestReplayFindsAWrongPriceThatTheHistoryAgreesWith`.

**Cost.** A lot of 32 bytes and an entry of a map for each advanced, pardoned or forfeited claim, for up to 53 days by default.
