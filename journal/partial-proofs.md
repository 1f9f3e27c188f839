# What a foreseen or early piece proves

## Problem

A tour took one of five foreseeable pieces, or a newcomer's first piece, as proof of the whole torrent. Ten accounts that each reported one copy down and two up were then paid 20 copies ([drawn-pieces.md](drawn-pieces.md#what-a-tours-weak-piece-is-worth)).
Refusing such pieces costs the fast honest members that choke a witness and leave. Honest credit may fall by at most 0.2 points.

## The rule

A piece proves what it was drawn from. The shard knows both weak kinds without a new field in reports: it computes the five pieces, and keeps the least that a member has announced since it was asked.
A partial proof vouches for four times its bytes. A tour reports a stand-in and stays for the drawn piece, and a member that outgrows its tour moves to another.
Whoever stays is asked until it gives a whole proof. Leavers are paid last, from the downloads that the other believed claims leave.

## Options

Pairs are honest bytes credited / fake bytes paid, in percent, with 1,500 members, eight hours and seeds from 5100. These seeds were used for the choices. The error of twelve is about 0.3 points of honest credit.

| option | seeds | `storm-harsh` | `storm-informed` | `storm-small` |
| --- | --- | --- | --- | --- |
| Before | 4 | 98.1/3.3 | | |
| Tours take no stand-in | 4 | 97.1/4.2 | | |
| And nobody is asked on arrival | 4 | 96.5/3.7 | | |
| Before | 12 | 98.0/3.4 | 96.9/5.8 | 97.3/69 |
| Partial proofs, with every surplus held for a whole one | 12 | 94.3/6.6 | | |
| And leavers share what the others are not expected to have sent | 12 | 95.0/7.0 | | |
| Members move to another tour, and leavers are first weighed as if proved | 12 | 97.5/3.4 | | |
| The same, with nobody asked on arrival | 12 | 97.6/3.0 | | |
| Members that went silent are leavers too | 12 | 97.8/3.6 | 96.1/4.3 | 96.8/72 |
| **Claims are believed by the bar that pays them (chosen)** | 12 | | 97.0/4.5 | 97.7/70 |
| The same, without moving to another tour | 12 | | 97.0/5.5 | 97.3/70 |

I guessed wrongly three times.

- I set the leavers' surpluses aside, like any unproved one. The regression then had less gap to find, believed more inflaters, and left the leavers nothing.
- I found the leavers by their `stopped`. Many of the largest had left without one, so the shard now lists them.
- I counted a claim as believed by the posterior that decides suspicion. That one is kind on purpose, and the believed claims passed the downloads by up to 11%.

## On new seeds

These are differences in points, with standard errors, on paired seeds from 880001. Level 3 stands for the release.

| scenario | seeds | honest, against level 3 | fake | honest, against level 4 before | fake |
| --- | --- | --- | --- | --- | --- |
| `storm` | 32 | −0.11 ± 0.14 | −0.01 ± 0.15 | −0.04 ± 0.14 | −0.09 ± 0.15 |
| `storm-harsh` | 64 | +0.29 ± 0.12 | **+0.36 ± 0.16** | +0.33 ± 0.12 | −0.03 ± 0.15 |
| `storm-informed` | 64 | +0.35 ± 0.15 | +0.29 ± 0.27 | +0.29 ± 0.14 | +0.18 ± 0.25 |
| `storm-small` | 32 | +0.32 ± 0.27 | +1.7 ± 2.2 | +0.16 ± 0.25 | +2.1 ± 2.3 |
| `storm-throttled` | 32 | +0.23 ± 0.08 | −5.4 ± 0.6 | +0.19 ± 0.07 | −4.6 ± 0.7 |
| `storm` with 6,000 members, from 881001 | 12 | | | −0.16 ± 0.19 | +0.09 ± 0.11 |

The two rows of 64 got their second half because their first showed more fake bytes, by 0.55 and 0.64 points against level 3. Level 4 paid more in `storm-harsh` before this rule too, which I did not trace.
The manual's single seed of `storm` fell from 98.5 to 97.0, which is why I ran the last row. Its twelve seeds ranged from 97.0 to 99.2 before the rule.

A third sample of `storm-harsh`, 96 seeds from 4100001, gave +0.12 ± 0.19 points of fake bytes against level 3, and +0.29 ± 0.11 of honest credit. Another had given −0.15 ± 0.22.
Together the three give +0.16 ± 0.11. So no rise is shown, and one of over 0.4 points is ruled out.

## Reserving a held surplus

A held surplus at first reserved no backing. In a storm of 200, an inflater was paid 30 copies that ten unproved members had sent, and they got 10 of their 40.

| option | result |
| --- | --- |
| Set no partly proved surplus aside | Beside ten dataless accounts it held 2.9% of the honest bytes for good. Any wait without an end must, since the two histories are twins. |
| Reserve it against what the others are paid now | The ten got 27 copies. Honest claims that had yet to reach the bar looked like room. |
| **Reserve it against all that the others are likely due, and cut the most doubted first** | They get at least 39, also with no piece at first, and under the regression. |

The wait ends at age 64 for claims that are likely true, so a later proof can still find its backing spent. The second option changed nothing in 56 harsh storms, where inflaters' unpaid upload leaves room. Nor did the third in 16.

## What is left

- A cheat that sends one piece and leaves is the twin of a fast honest member, so any rule pays both alike. Among honest members it now gains nothing. Where inflaters' real upload goes unpaid, it is paid as before: in the twelve runs of `storm-informed`, being last cost the leavers nothing. Holding both costs the honest 1.5 points or more in the harsh storms.
- No simulated cheat plays these tricks, so the gain is shown only by tests of the witness, the shard and the scorer.
- A member that relays the request to a real seeder still passes.
