# L8: An excuse for observed or expired bytes pays other held bytes

**Found by** the tester who checked clients' records against the promises.

**How it showed.** The observing stage paid 400 MiB whose leecher fell silent, and the site then switched to holding. Twenty windows later the swarm excused those bytes, and the allowance paid 50 MiB of an own transfer. Of 120 random members, 41 were paid wrongly, and 11 after an expiry.

**Cause.** The ledger kept a late excuse from the member's other torrents only if staff had released its bytes.

**Fix.** Under `NamedDenials` it does so for all bytes that have left the holds for good: observed, expired, forfeited, pardoned or believed.

**Cost.** None.

**Test.** `TestAnExcuseForBytesThatHaveLeftTheHoldsPaysNoOthers`.
