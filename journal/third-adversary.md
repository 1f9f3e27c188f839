# A third adversary: slots, sightings, late backing and storms

**Problem.** The bar, the passkey rule and the trials changed after the [second review](second-adversary.md), and each such change must be checked by a reader who did not write it.
This check covers f800fdf to 82029c0. It found no way to convict an honest member by the bets, one narrow race in the passkey rule, and two ways to be paid in a storm without any data.
One of those two is only bounded. Two more costs are left open.

## What broke

| fault | before | after | test |
| --- | --- | --- | --- |
| Accounts with no data come as early as a storm's first seeders, claim eight copies, and unchoke a closed audit | 99.99% paid, none of 20 suspect | none paid, all suspect | `evaluate/bluffers_test.go` |
| The same, giving a probe one block of junk | 100% paid, none of 20 suspect | none paid, all suspect | the same |
| Accounts that connect to nobody let `left` fall in a storm, report no download, and claim two copies | 99.9% paid | none | the same |
| A thief's announce is under way while the passkey is replaced | its later announces win bets booked to the new passkey | they lose | `torrent/trial_passkey_test.go` |

**Serving a witness** meant any probe that got a byte, or any closed audit. The first need not complete a piece, and the second reads nothing. Dropping an outlying host's audits also marked its members as having served.
Now only a verified piece counts. In `storm-bluffed` (3,000 members, seeds 7700 to 7703) honest pay rose from 99.15% to 99.93%, and 120 honest late seeders kept all of theirs.
`storm-harsh` did not move at that size, and at 60,000 honest pay went from 99.07% to 98.98%. In `storm-lying-host` the fake bytes paid rose from 7.1% to 7.9%. An honest seeder too slow to finish one piece of a probe now waits for another audit.

**The race.** An announce that is authorized before a replacement can be applied after the unlisting, and lists the thief's peer again. If trials there ended within half an interval, the next opens at once, under the new passkey's tag.
The thief then ends it with the old passkey, which still counts. A conviction needs that in about 22 swarms at once, so it takes a prompt replacement and much luck. Only the single trial was reproduced.

## Open: a storm pays accounts that invent a download

An account that reports one copy down, at a high rate, and several copies up has every predictor of a fast honest member. It is never reached, but neither are the honest members who leave on finishing, and the
probes' budget does not cover the crowd. The swarm still pays no more than its backing and the slack, so the gain comes out of honest members' pay. This misses the aim that accounts with no data gain nothing net.

The mend tried was to pay a member that has sent no good piece at most k times its reported download. These are 6,000 members, two days and seeds 7710 and 7711. The losers differ by one constant.

| k | honest paid in `storm-harsh` | fake paid in `storm-dataless`: two copies for none | two for one | eight for one |
| --- | --- | --- | --- | --- |
| no limit | 97.4% | 99.9% | 98% | 90% |
| 1, which meets the aim | 73.6% | 0 | 49% | 12% |
| 4 | 94.5% | 0 | 98% | 50% |
| **8 (chosen)** | 97.2% | 0 | 98% | 96% |

At 60,000 members and seed 15000, 8 takes honest pay from 99.57% to 99.44% in `storm`, and from 98.98% to 98.58% in `storm-harsh`. Both stay above their targets, and 4 would probably not.
So a gain is now bounded and must be charged for, and no more. On freeleech the download costs nothing. A real mend needs a cheap proof of possession from nearly every member before it leaves.
A limit only for members that refused a probe would not do, since an account can leave first.

## Open: slots make some cheats harder to convict

A win in another host's slot adds 2 to the winner's total, and a vacant slot stays lost. This is a model of the planner's turns and retry over the real record, with a tripler in eight swarms and the bar for 400,000.
It gives the median number of finished trials to the bar over 60 seeds, and stops at 500.

| the cheat | the design's bar alone | with slots |
| --- | --- | --- |
| answers all of 12 hosts | 26 | 26 |
| refuses half, or four fifths, of the trials at random | 28, 28 | 34, 45 |
| blocks 6, 8 or 9 of 12 hosts | 32, 39, 54 | 49, 147, never |
| blocks 1 of 4 hosts | 53 | 121 |
| refuses half, or seven tenths, of the trials of 3 hosts | 57, 57 | 150, never |
| refuses half, and then leaves that swarm | 44 | never, in 46 of 60 |

A cheat that means to escape could always refuse every witness, and is paid no more for this. But a stock blocklist that covers most hosts now does it by accident. The 2 cannot be lowered: with 1, the test of step 5 fails.
The mend to try is a planner that remembers, for each member, which hosts never reach it. That depends only on the past, so the proof would stand.

## What held

**The proof** in [order-of-bets.md](order-of-bets.md) has no gap that I could find, and the code is what it describes. `conviction/coupling_test.go` keeps the slots and their coins apart from the record, and checks step 5 after each of
120,000 moves: 3 to 42 hosts, two liars, discards that follow later wins, and results in any order. It fails if the slots are left out. With pardons, revocations, stale assignments and lost results as well, none of 2,000 victims reached the bar at α = 0.01.
That second test is weak, since it also passes without the slots. Step 6 and the bounds on memory therefore rest on reading, and on the tests that were there.

**Scenarios.** `censored`, `steered`, `selective`, `forged`, `padded`, `lagging`, `stolen-proxy` and `stolen-absent` shared a flaky community of 400 with twelve hosts, on seeds 7730 to 7732. None of 480 victims was convicted, and only the 120 stolen passkeys reached the bar.

**Replies.** The short interval and the retry depend only on trials that have closed. The notice to Transmission leaves at a fixed time. So, by reading, nothing new depends on the current draw.

**Real clients.** All four pass their closed audits, connectable or not, and were convicted behind a tripling proxy in 44 to 64 s. `clients/awkward_test.go` then ran each for four minutes: connectable or not, and with or without
an 8 KiB/s limit and 10% loss. Its relay adds 3,400 bytes to each rise, as an enemy's download would, so most trials are bets at the short interval. Of the 2,625 bets that the records kept, 243 won, or 9.3%, and no member's share passed 16%. None of the 16 reached the bar.

**Sightings**, by reading. A node commits at most three a day for a member, and a failed write is tried again only one at a time. A cheat's scrape from a second address only makes it reach the bar twice. A scrape from the thief's own address
shows nothing. Nor does an owner's repeated announce whose record the quota has taken, but that would have to last 91 days.

**Late backing** paid exactly its worth in 500 random histories with expiry, the observing stage and three multipliers (`late_backing_property_test.go`). The conversion of version 1's falls in `left` was only read.

**Minting through `backtest`.** 600 random traces held only accounts with no data: 2 to 160 of them, with restarts, silence, false falls and rises in `left`, and partly charged downloads. They claimed 95 TB. The 127 traces with no charge paid nothing,
and no other paid more than 1.122 times its charge, which is the slack and the allowance. A backtest has no storms' neighbours, and those traces had no honest backing to take.

**Outlying hosts**, by reading. Cheats who know the hosts can choose whom they answer, so about five can have one host's closed audits dropped. They could pass those audits anyway.
Once an honest host has seen any excess, a lying host's repeated multiple does enter the member's record. That can make a suspect, and cannot convict.
