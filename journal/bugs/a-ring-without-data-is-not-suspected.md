# A ring without data is unpaid, but not suspected

**Found by** the developer who measured level 3 against level 2.

**Cause.** The ring's claims are held because their downloaders have shown no piece. That is no evidence against an uploader, since honest downloaders block witnesses too. Level 2 took an audit that met nobody for a failed one.

**Tried, and dropped.** Such held claims counted toward the streak of a member that two machines had asked in vain, and that had passed no audit. These are 400 members for two days, on seeds 81100 to 81109.

| suspect | level 2 | the product | with the change |
| --- | --- | --- | --- |
| `ring-dataless` beside `blocklists`, of 400 | 194, with 10.9% paid | 6, with 0.01% paid | 224 |
| `minters-free`, of 20 | 20 | 0 | 19 |
| Honest members with a blocklist on `freeleech-site`, of 120 | 0 | 3 | 7 |

Demanding also that none of the member's bytes had ever been backed changed none of these figures. An honest newcomer that blocks witnesses, and whose first leechers are unproved, has the ring's record.
The ring is unpaid either way, so we kept the honest members' standing.

**Late proxies have no part in this.** One seed had paid `proxies-late` 14.6%, against an earlier 6.0%. On seeds 83000 to 83011, with 400 members, level 3 pays 6.2% and level 2 pays 7.1%. They flag 89 and 93 of 96.
Eight further seeds gave 4.2% and 1.7%, so a few large claims decide this figure, and we cannot tell the levels apart.

**Test.** `TestKnownBugARingWithoutDataIsNotSuspected` in `internal/core/judge/v2`.

**At level 4** these cheats [go to staff](../claims-without-a-bet.md). See `TestARingWithoutDataIsShownToStaffUntilItSendsAPiece`.
