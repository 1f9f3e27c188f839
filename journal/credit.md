# Who gets paid when the books do not balance

This is version 1's entry. [Version 2](scorer-version-2.md) keeps its model.

## Problem

A swarm's members claim five times what was downloaded. Credit cannot be taken back, the gap does not say whose it is, and a witness meets few of them.

## How it was measured

Constants were searched by coordinate descent on seed 1 of the simulator, recorded set a, and a throwaway fluid generator with other assumptions: lognormal speeds and
activity, rings of 3 to 11 times, and witnesses without timings. I then rounded them, and refused those that made the witness model overconfident on the real recording. A third
generator, written to [attack the scorer](adversary.md), drove the last changes. Set c was never used to choose anything. The generators are not in the repository.

Each cell is honest bytes left unpaid, then fake bytes paid, in percent, at commit 0148b17. `x5` is a ring of 60 in 1,000 members that claims five times its upload in half the
releases of two days, and `dense` a ring in every release.

## The payment rule

All three get the same beliefs about members. That commit holds the losers, as `P.Rule`.

| rule | `ring` | `fakers` | `x5` | `dense` | `real-a-inflate` |
| --- | --- | --- | --- | --- | --- |
| Cut all claims alike | 18.2 / 22.6 | 11.7 / 19.9 | 23.8 / 17.9 | 69.1 / 17.3 | 47.4 / 15.5 |
| Discount by backed ratio, then winsorize | 1.8 / 2.5 | 0.5 / 1.3 | 1.7 / 5.2 | 11.4 / 3.5 | 15.6 / 7.5 |
| **Likeliest bytes first** | 0.2 / 0.2 | 0.1 / 0.3 | 0.1 / 1.0 | 0.8 / 0.1 | 4.5 / 4.1 |

The second was the starting design. A backed ratio is a mean, and the belief behind it has two peaks: a claim is all true or mostly false. Paying the mean shorts
every slightly doubtful honest member and pays every slightly believable cheat. Winsorizing then takes what is left from the fastest honest seeders.

## What each part is worth

The third figure is the share of the ring that ends in good standing.

| without | `ring` | `ring-hiding` | `x5` | `real-a-inflate` |
| --- | --- | --- | --- | --- |
| nothing | 0.2 / 0.2 / 0 | 0.1 / 0.7 / 6 | 0.1 / 1.0 / 3 | 4.5 / 4.1 |
| waiting: the last bar applies at once | 0.1 / 1.0 / 2 | 0.1 / 2.7 / 16 | 0.1 / 4.5 / 7 | 4.5 / 4.2 |
| witnesses' evidence | 0.2 / 0.6 / 2 | 0.1 / 0.6 / 6 | 0.1 / 2.5 / 13 | 14.1 / 5.4 |
| weighing trust by the claim's size | 0.1 / 0.5 / 0 | 0.1 / 1.3 / 12 | 0.1 / 3.0 / 15 | 10.7 / 9.2 |
| attendance | 0.2 / 0.2 / 0 | 0.1 / 1.2 / 16 | 0.1 / 3.8 / 18 | 4.5 / 4.1 |
| attendance and company | 0.1 / 2.1 / 32 | 0.1 / 2.6 / 46 | 0.3 / 8.2 / 53 | 3.1 / 4.8 |
| the advance on excused bytes | 0.7 / 0.2 / 0 | 0.4 / 0.7 / 6 | 0.2 / 1.0 / 3 | 4.5 / 4.1 |

Attendance came late. With only our simulator the ring looked solved. The second generator showed slow members of a five-times ring trusted for their honest seeding and invisible
beside the fast ones: 7.6% of fake bytes paid and 37% missed. Nothing in one swarm's books can show them. That they turn up like the known cheats can.

## What went wrong on the way

- **Clamped evidence oscillated.** Swarms revise their messages, and the record clamped its sum. Withdrawing a message that had been clamped away left a faker with a spotless
  record: 22% of fakers' bytes were paid, against 0.7% once revisable evidence was summed exactly.
- **A chapter's error was not inherited.** A 1% misreading at the end of a busy chapter became the whole of the quiet one after it, and made small honest seeders suspect.
- **Second copies.** The remaining gaps of hundreds of standard errors in honest traces were all members downloading a torrent again. Such a download now balances the books, and still
  backs no credit.
- **A point mass against densities.** An honest claim above all downloads was given a flat 3%, which outweighed every cheating level and hid a lone proxy. A test with one seeder and one witness showed it.
- **The grid's last bin** kept the likelihood of a near miss for sums far past the gap. Its naive twin found that.
- **Heavy tails in a crowd.** With them, a claim of 1,000 times the usual looked less odd than one of 30 times. In a storm of 20,000 with 20 such claims the honest lost 30%, and now lose 6%. Lighter tails then
  cost a clean storm 2%, so they apply only where there is a gap.
- **One outside leecher counted as many fakers**, once for each seeder and window. Honest suspects in a trace with outside peers fell from 3.4% to 0.2% when that was modelled.

## Rejected

- Paying sooner whenever suspects explain the gap cut the mean wait by a fifth, and raised fake credit from 4.8% to 7.4% in the hardest trace. It is kept for convicted members only.
- Counting a gap within the timing error as balanced credited 96% of ordinary verdicts at once instead of 94%, but paid fakers 12.2% instead of 8.8%.
- An advance of 15% saved almost no more honest bytes than 5%, and is a cheat's to take. It is 10%.

## Not solved

A storm of newcomers, of whom 5% claim 11 times their upload, misses both its targets by far. The cheats are under two standard deviations from the honest, nobody has a record, and each meets about one witness.
No ranking that I tried did better than about 12% of honest bytes unpaid with 24% of fake ones paid.
