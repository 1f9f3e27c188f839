# Fixed neighbours or plain lists in a storm

## Problem

In a storm nobody has a record, and with plain lists anyone can have sent to anyone. Version 2 of the scorer with audits credited 91.0% of the honest
bytes of 60,000 newcomers, paid 23.4% of the fake ones, and gave the first seeders 42%. Pairs below are honest bytes credited / fake bytes paid, in percent.

## Both, measured

Plain lists with the ordinary scorer and planner are the storm's whole path up to 7bf3e70's parent. They remain the path of every other swarm, so
`evaluate --storms` still plays both. For the real runs we built a second binary in which no swarm is ever a storm.

| run | plain lists | fixed neighbours |
| --- | --- | --- |
| 60,000 simulated, usual storm, seed 9000 | 91.4/22.7, first seeders 53% | 99.6/1.7, first seeders 100%, downloads 7% longer |
| the harsh storm | 88.4/27.0, first seeders 63% | 98.8/4.3, first seeders 100%, downloads 12% longer |
| 1,000 light peers with real bytes, 50 inflaters | 93.6/2.2, none suspect, 226 s | 99.2/9.5, 31 suspect, 221 s |
| 400 honest libtorrent clients | 94.9, 131 s | 98.7, 128 s |

We kept neighbours. Their costs are a slower median download in the simulator, about five times the announces while a storm lasts, and about 15 MB of lists
for 60,000 members. Real clients showed no slowdown that one run could tell from noise. With real bytes, plain lists paid the ring less, by holding more of everyone's
bytes when the run ended. The 9.5% went to [inflaters whom no probe had reached](storm-audits.md).

| draws (6,000 peers, seeds 1 to 4, same bar) | usual storm | harsh storm | harsh median download against plain lists |
| --- | --- | --- | --- |
| 12 | 99.1/1.5 | 98.9/5.2 | +5% |
| 10 | 99.0/1.7 | 98.4/4.3 | +13% |
| 8 | 98.9/1.3 | 98.6/3.8 | +18% |

Twelve paid 6.0% in the harsh storm on seeds 5 to 12, and eleven paid 4.9%, so we took eleven.

## Where the record lives

The shard merges a peer's claims over most of an interval, which hides when it finished and how fast. We weighed three ways round that, on paper.

| option | why not |
| --- | --- |
| Stop merging in a storm | Every stage of every window would get about five times the claims. |
| Sum the predictors in the shard | Each announce would write to 22 neighbours on every replica, and the model would be frozen into the log. |
| Give every window the pairs | Megabytes again in each window, or in the scorer's state. |

So the shard keeps its own thinned samples, and one window gets them with the pairs. The scorer keeps seven numbers a member from that.

A backtest of another tracker's log must not draw neighbours, since those clients never saw them and the bound would hold honest bytes. Hence the trace's
`neighbours` line. Members who came before the storm began are all taken to know each other, which spares recording plain lists everywhere.

## What failed, and wrong guesses

- **Fitting the unprobed on themselves.** Probes go to the largest claims, so the rest had no fast lines, and those left among them looked like cheats: 95.8/7.2 in the
  harsh storm. Fitting on everyone, and giving members with an excess a prior of their own, made that 99.6/7.5.
- **Taking the excuses off the gap.** The simulator has almost no duplicate blocks, so it never showed this. With real bytes their allowance took a quarter off the gap,
  the odds of lying were lowered to fit, and inflaters whose probes read a tenth of their claimed rate were believed. The ring got 8.5 and 10% of its fake bytes, and nobody was suspect.
- **Bounding a claim by the probed rate** first cut honest credit to 95%. The simulated probe shared the line equally with leechers that could not use their share. With that
  mended, the bound flags 72% of informed inflaters' bytes where the regression alone flags 64%. At 60,000 a first seeder then got 22% in one storm. A probe of
  a 10 Gbit/s line reads only the witness's own, so first seeders and probes that end at once are now exempt, and first seeders are the last to be rationed.
- **Naming first seeders by who came before the first download.** Among 60,000 that is two minutes, and at seed 8000 one whose announce was delayed got nothing. So the
  figures at seeds 7000 and 8000 led to fixes, and only seed 9000 is a clean test. Those two gave 99.8/2.3 and 99.2/2.0, and 98.4/4.6 and 99.2/5.5 in the harsh storm.
- **More predictors.** The neighbours' peak rates, the share sent while leeching and the download's length moved nothing along the curve. Nor did eight bands.
- **More probes** were worth less than expected. A witness is in a swarm once at a time, so probes reach about half the claimed bytes and take a quarter of the budget. Four times
  the witnesses moved the harsh storm from 98.9/5.7 to 99.1/5.1, and informed inflaters from 97.6/10.8 to 97.5/7.7. Most of what is still paid goes to cheats who leave before any audit.
- **Repeated trials starved probes** with real libtorrent: 1,514 trials and 51 probes among 400 members. Every other round now keeps members for their probe.
- **Small crowds.** The regression beat the ordinary scorer at 400 members (99.2/2.0 against 99.1/6.4), and held too much at 240 (94.8/6.4 against 98.1/12.5). It starts at 300.
  With 40% inflaters among 1,000 it gave 92.0/0.2, against 82.9/7.7 with plain lists.

## Tracing was tried offline, and not built

Nothing above catches inflation of 1.5 to 3 times, or a throttled fast line. Tracing might: witnesses time everyone's `have` messages, and each piece is put down to a
neighbour that already had it. We recorded two swarms of 200 libtorrent clients with 11 draws, made ten members inflate 1.5 to 3 times in each of eight drawings, and paid
claims under 1.5 × (traced + 0.2 copies). We then edited what those ten told the witness.

| the cheats' `have` messages | credited / paid | traced over true upload | copies that a cheat could add |
| --- | --- | --- | --- |
| true | 99.3/13 | 0.96 | 0.8 |
| every piece at once | 93.7/27 | 1.21 | 1.4 |
| each piece twice as early | 97.4/41 | 1.55 | 1.8 |
| each piece when one neighbour announces it | 98.4/32 | 1.60 | 1.8 |
| each piece when any neighbour does | 96.6/51 | 2.86 | 3.8 |

A false `have` costs nothing, and moves credit from honest neighbours to the liar. The echoes assume no delay, which flatters the cheat. Tracing would still catch a proxy that
only edits announces, but it needs a witness connected to every member throughout, and gives any modified client a way to have others' bytes held. Asking for a piece just after
its `have` might mend that. We did not try it.
