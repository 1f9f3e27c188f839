# Clients that announced far less often than asked had bytes held

**Found by** the measurement of [scaling out](../scaling-out.md), where 0.26% of the honest bytes stayed held.

**Cause.** A claim used the newest download, which belonged to a later claim, and that one could not reach the older download.

**Fix.** That of [the sleeping seeder](sleeping-seeder.md), at level 3. It had not been measured on this traffic. Here 40 swarms announce every 3 to 15 intervals for four days, with exact books:

| six seeds of about 250 members | bytes held | members short |
| --- | --- | --- |
| level 2 | 0.06 to 0.13% | 6 to 11 |
| level 3 | none | none |

The play of 800,000 members was not repeated.

**Test.** `TestClientsThatAnnounceFarLessOftenThanAskedArePaid` in `internal/core/score/v2`.
