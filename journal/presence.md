# Deciding who is present apart from the bytes

**The problem.** The counter gives each request an age, and that age also set the listing. But the counter prefers the order with the lower total, and takes any request with new bytes for the newest. Testers showed nine ways in which that listed a peer wrongly, lost a snatch or paid seeding time (N36 to N40).

**The choice.** An account remembers its client's word, which is the last announce that was believed, and stores it only while it differs from the counter's latest reading. Each request is compared with that word, and is present, doubtful or past. A doubtful one keeps the listing alive as it is, and a past one changes only the count. Where a start or a stop may be a copy, a redirect asks. Its ticket is a challenge, which proves no bytes, so a replay that follows it cannot raise a total.

**Results.** `TestListingsOfGeneratedHistories` compares the listing after each arrival with the last request that the client had sent. Each cell is of about 6,500 arrivals. A fifth of requests are copied and 30% replayed; the second network also delays a fifth, and the third also loses a tenth.

| wrong listings, level 4 and level 5 | replays | delays | losses |
|---|---|---|---|
| stock clients | 210, 25 | 282, 81 | 251, 105 |
| all modelled clients, echoing | 184, 71 | 243, 143 | 228, 135 |
| all modelled clients, deaf | 342, 295 | 404, 364 | 365, 319 |

**What failed.**

- The first version mended the testers' cases, and still had 152 wrong listings of stock clients under replays. Most were copies of a `started` after the client had stopped, which no report had named.
- The first copy of an echoing client's request passed for new, since the counter keeps no fingerprint of a request with a fresh id.
- A second URL's late `stopped` was challenged. Its client was still waiting, followed, and was unlisted in its next run. The word now keeps the last run's counter, and knows that request without a redirect.
- Challenging every copied start and stop took deaf clients to 198 under replays. But it left more live peers unlisted where follow-ups were lost (51, against 43 at level 4 and 35 now). It also gave two of Transmission's histories evidence that the counter ignored, so their low totals no longer had a twin. A real ticket at those requests might count those bytes, and was not tried.

**Where no reply is read,** as behind a mirror, in a backtest and in the simulator, the counter's order still sets the listing. The new order changed the peer lists of simulated storms, and two tests of old seeders' credit failed at their seed. On fresh seeds those seeders got 94.6% with it and 95.9% without over 60 small storms (standard error 1.0; another 40 gave 93.4% and 95.5%), and 83.4% and 81.9% over 24 large ones. All honest bytes were equal within 0.1 point. So a small cost to old seeders is not ruled out. `TestKnownBugSomeSmallStormsWithoutWitnessesShortTheirSeeders` plays the small storm with a live cluster's listing, on the seed that failed and fifteen more. The seeders get 81.8% on that seed and 92.5% on average, against a floor of 90%. The large storm's get 64.8% on its seed, and 80.6% with a log's listing. Other simulations keep a log's, so that a backtest of their trace ends where they do.

**Still wrong.** A copied `started` lists a deaf client or a Transmission that has stopped, until it lapses. A `stopped` that a resume has overtaken can still unlist a client until its next announce, if nothing orders the two.
