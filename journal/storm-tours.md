# Tours: one witness asks a storm's members for a piece

**Problem.** A storm paid an account with no data eight copies for one (K20). A strict limit cost a fifth of the honest bytes, because [audits of one member](storm-possession.md) ran out of the planner's turns.

**Rule.** From level 3, in a storm with a gap that witnesses can audit, a member with no good piece is paid at most the download that it was charged for. The rest waits for a piece, for 2,048 ages.

Pairs are honest bytes credited / inflaters' fake bytes paid, in percent.

## The design

| question | options | choice |
| --- | --- | --- |
| Who names a tour's members? | The planner, a hash of the member, or the shard | The shard books a member in the announce that shows its surplus, so that reply already names the witness. The planner is a round late, and a hash moves members whenever a tour ends. |
| A new kind of task? | Yes, or a possession audit with no member | The second. No message changes, and an older witness program still runs it, though it takes from the fastest members first. |
| May unproved surpluses share the slack? | Yes, or no | No. By arithmetic, in `storm-dataless` that would give about three copies for one, and a credit cannot be taken back. |
| Must the piece be of this torrent? | Yes, or any | Any. A cheat chooses which pieces it shows, so it would only have to fetch one. An honest member that has left can prove nothing here. |

## Steps, at 6,000 members and seeds 41000 to 41002

These seeds were used for the choices. Each row adds to the one above.

| | `storm` | `storm-harsh` | `storm-dataless`: honest, and eight for one |
| --- | --- | --- | --- |
| Before | 97.8/1.2 | 98.2/3.4 | 98.2, 96.5 |
| Tours and the strict limit | 97.5/0.9 | 95.7/3.2 | 97.7, 12.4 |
| Storms are planned four times as often, and never for a busy witness | 98.1/0.9 | 97.4/3.8 | 98.4, 12.5 |

An eighth of the claim is the copy that was charged. Tours left 0.03% of `storm`'s honest bytes unproved. What remained was large claims that left before their probe, which the quicker rounds reach sooner.

- **Asking members as they arrive** cut the loss in `storm-harsh` from 3.1 to 2.7% at 1,000 members (20 seeds), and from 3.2 to 2.7% at 6,000 (5 seeds). Without a third of the places kept for surpluses it gained nothing. Nor did booking from half a surplus.
- **The regression must not look for the held surplus again.** On a real cluster the first build held the dataless accounts and still paid the crowd only 90%. From age 4 their surplus comes off the gap, and the crowd got 100%.
- **A tour's observations stay out of the witness check.** With them, `storm` at 3,000 members fell from 99.2 to 98.0% (seeds 45000 to 45004), since a fast sender gives one piece like anyone else. Bulk audits probably cost honest pay in the earlier attempt for a like reason.

## A lying host

Its tours hold the surplus of those who leave before another can ask. These are `storm-lying-host` at 1,500 members, with seeds 1 to 10, of which the test uses the first.

| | honest / fake | honest suspects |
| --- | --- | --- |
| Before | 93.8/8.0 | 3 |
| Tours | 91.7/8.5 | 16 |
| A probe that cannot explain the claim is repeated, and the faster reading counts | 92.6/8.7 | 9 |
| **The second reading counts only where the first is left out** | 92.8/7.1 | 7 |
| **And the bound by the neighbours allows for what audits take, and tours are spread over more witnesses** | 93.5/8.9 | 2 |

From the third row on, the regression alone also makes no unprobed member suspect that has passed its closed audits. Keeping the faster reading gave the liar a second chance to vouch: `storm-framing-host` paid 14.0%, against 9.6% before and 12.4% now.
Sparing members whose probe was too fast to time left no honest suspect, but flagged 18% of the fake bytes' owners against 38%. Withdrawing that protection from members whose first piece went to a tour flagged two points more in `storm`, and was not worth its state.

## On new seeds

These are 46000 to 46004, at 6,000 members and one day.

| | before | after |
| --- | --- | --- |
| `storm` | 98.95/1.2 | 99.19/1.5 |
| `storm-dataless`: honest, two for one, eight for one | 98.1, 99, 97 | 98.5, 50, 12.5 |
| `storm-harsh` | 97.4/3.2 | **96.4/3.9** |
| `storm-bluffed` with 250 members, ten seeds: honest | 100 | **98.2** |
| `storm-lying-host` with 1,500, seeds 47001 to 47015 | 93.6/7.7 | **92.6/8.6** |
| Bytes that witnesses take in `storm` | 0.27% | 0.37% |

The harsh storms lose the surplus of fast members that leave within two minutes of finishing, 1.2 to 1.5% of the honest bytes. It is held, and is paid when they serve a witness anywhere, which these scenarios never let them do.

At 60,000 members, five hours and seed 48000, `storm` went from 99.06/1.4 to 99.07/1.8, and `storm-dataless` paid 98.6% and 12.5%. Fakers are flagged later: 170 of 600 by then, against 365. At 6,000 members it is 98% either way after a day.

On a real cluster with eight witness machines, eight dataless accounts were credited 7.9 copies for 8 charged, and 501 scripted honest members 100%.
Among 170 libtorrent clients, a third of them firewalled, witnesses had 243 pieces before the first probe. The clients were credited 97 to 99%, the firewalled ones 100%, and four dataless accounts nothing.
