# Pay only after every rival has been heard

**Problem.** The scorer knew a member only by its claims, so an idle or late seeder did not exist for it. Five known bugs and one lead followed from that, or from a piece that proved too much.

| bug | what level 3 did | level 4 |
| --- | --- | --- |
| An inflater passes for the only first seeder | paid it 12 copies for 1 | 1.1 to 1.6, and the four seeders everything |
| A faker's claim fits a late seeder's copy | paid the faker, and made the seeder suspect | holds both, and pays the one that sends a piece |
| One earlier piece in a storm | 20 copies for 10 charged | 10 |
| A download backs claims on both sides of the switch from level 1 | 512 MiB backed 1,034 | 512 |
| That switch without history | the seeder lost its backing | the window waits |
| A member joins 13 windows after a download | paid it | pays it nothing |

## What is sealed

Listing every seeder would have cost bytes in every window of a busy swarm. A window is sealed after everyone should have announced, so it lists only those who have not: at most eight, the longest silent first.
One unheard rival is enough to wait, so that bound loses nothing. The list is read from the peers' records at the seal, and a swarm without windows pays nothing.

Who came before the first leecher is read from the order of the records. The start of the run was the first idea, but a restart moves it, as an idle announce moves a claim's start.
Claims that come with an event also record when their run began, since only that run's downloads can be theirs.

## The wait

All figures are honest bytes credited / fake bytes paid, without audits, on 400 members, two days and seeds 410001 to 410004.

| version | `ring-rotating` | `ring` | |
| --- | --- | --- | --- |
| Level 3 | 99.49/10.44 | 99.46/2.96 | |
| The first seeder's rule alone | the same | the same | |
| Late claims' speed alone | the same | 99.47/2.96 | |
| A waiting claim draws nothing | 98.95/11.29 | 99.32/3.06 | Seven honest members with exact books lost up to 58%, since exchanges and lots follow what was drawn. Patching those let a ring mint. |
| Its share goes into escrow | 98.95/11.26 | 99.31/3.15 | Exact books are paid again, and nothing is minted. |
| Escrow, and periods are never joined | 99.49/10.24 | 99.48/2.92 | The late seeder gets nothing. |
| **Escrow, joined if the late claims exceed the period's slack** | 99.48/10.17 | 99.49/2.88 | |
| Escrow, joined only if the waiting period has no large gap | 99.68/9.29 | 99.47/2.92 | A second, gross faker would switch the rule off. |

We guessed that the delay itself cost the honest, and built escrow for that. The cost was one join: 168 MiB of late claims merged two periods of a ring's swarm, and one run lost three points. Escrow stayed because it is simpler.

Three things were found on the way.

- **A waiting faker vouched for itself.** Its period balanced, that gave it a good record, and the record ended the wait. A waiting claim now sends only evidence against its member.
- **Being late won ties.** At level 3 a claim that came 55 to 67 minutes after its last announce took 684 to 1,024 MiB of a tied copy, even from a seeder that had sent a piece, because it looked slower. The time in which nobody downloaded no longer counts.
- **Without witnesses the wait was too common.** When scripted clients all stop at once, each is the others' rival, and the bridge's test under faults ended with 70% of a member's claims still held. No audit can shorten the wait there, so only a rival that was silent since the downloads began counts.

The known test wanted the late seeder paid with no audit. Its twin has the same announces with the roles swapped, so the ordinary test plays both, with and without a piece.

**What is left.** A seeder that stays silent until it leaves the lists still loses its copy to a claim that fits. A member that has sent a piece does not wait. Two tied members that both have the data stay held, as they do when both are on time.

## Storms

A surplus waits for a piece of the storm's own torrent. That was tried before and dropped, since nothing asked a member that was proved elsewhere once the storm was over. The shard now remembers its storms, and the planner asks.
A piece of any torrent still does if members with no piece and no download explain the whole gap. `surge-dataless` went from 100.00 to 99.99% of honest bytes.

A piece proves only the share that its member had announced at that moment, so an account can pass an early tour with one piece. Counting only later pieces would hold the fastest members, who leave first. That is not fixed.

## The switch from level 1

The conversion keeps what the recorded windows reported, less all that was used, and what version 1's open period had not yet paid counts as unused. On 200 swarms of each of four kinds, the late claim got more than that on one seed.
There version 1 had paid 1,024 MiB and recorded 504, by an estimate that it later lowered. [The earlier trial](bugs/K40-switch-from-level-1.md) has the cost: where level 1 paid a bare fall in `left`, a later honest claim is short by as much.

A window whose history cannot be read waits for up to a horizon, and a second query lists the due windows without it. Waiting for ever was weighed, but history with no sound copy never returns. A cluster goes from level 1 straight to the newest, so level 2 is skipped.

## The leads

**Suspects after an overload.** A leecher took 1 MiB in one interval, its announces were refused, and it took 15 MiB in the next. A silent leecher excuses twice its last rate, so a seeder with no other claim turned suspect until the report came.
Now all that an overdue leecher lacks explains held bytes, for as long as it is overdue. It pays nothing.

| `lanternhold bench` over HTTPS | the release | level 4 |
| --- | --- | --- |
| 60,000 peers in 40,000 torrents, with 8 to 41% refused for 135 s | up to 7 suspects | 0 |
| The same traffic in a backtest, 40,000 peers, 30 to 45% refused, four runs | 5 | 0 |

Two earlier real runs showed none. They had fewer members with a single small claim, which is what it takes.

**30 of 40 GiB after an outage.** With four of 40 leechers lost in the outage and a liar with a good record beside it, the seeder got 28.3 GiB against level 2's 38.3. The 10 GiB are the allowance, which [pays nothing across an outage](bugs/a-record-pays-for-lies-in-outages.md) unless known causes cover the gap.
The bytes stay held and nobody is suspected, so no promise is broken. A cheat that lies in outages is the seeder's twin, and this is unchanged.

**Transmission that cannot be dialled.** Six real clients behind proxies were given four machines. At an interval of 45 s all six sent a piece in their first invitation. At 10 s none did in 45 trials and audits: an audit ended 5 s after the announce that named it, and Transmission calls each machine once.
An audit of such a member now lasts at least 25 s past that announce. Five of six then sent one. The sixth had been shown the last machine in a plain audit before any trial, which is still not noted. The slow leecher with pieces of 16 MiB was not run again.

## Measuring with audits

One random stream drives the whole simulator, so any change to an audit draws the community anew. `outage-cheats` paid 0.6 to 36% on eight seeds, and the same seed differed by up to 18 points between two builds.
For the comparison below, both builds were patched so that each scheduled event has a stream of its own, which keeps releases and arrivals the same. That patch is not in the project, since it would redraw every seeded test.

Figures are honest bytes credited / fake bytes paid, with audits, for the release and for commit a6498f4 with all of level 4. They pool seeds 410001 to 410004, with 400 members, or 3,000 in a storm, and two days.

| scenario | release | level 4 |
| --- | --- | --- |
| `blocklists` | 99.98 | 99.97 |
| `chaff` | 99.98/0.39 | 99.97/0.22 |
| `crowd-proxies` | 99.85/0.66 | 99.83/2.94 |
| `decoys` | 99.99/0.02 | 99.98/0.02 |
| `fakers-excused-known` | 99.95/99.5 | 99.96/99.7 |
| `fakers-excused` | 99.99/38.9 | 99.99/40.4 |
| `fakers-informed` | 99.94 | 99.91 |
| `fakers-latching` | 100.00/0.28 | 99.99/0.32 |
| `fakers-resetting` | 100.00 | 99.98 |
| `fakers-restless` | 100.00 | 100.00 |
| `fakers-weighted` | 99.99/0.20 | 99.99/0.19 |
| `fakers` | 99.97/0.01 | 99.95/0.01 |
| `framed` | 91.72 | 91.79 |
| `freeleech-site` | 100.00 | 99.99 |
| `gleaners` | 99.99/2.76 | 100.00/3.92 |
| `hard+ring` | 98.13/0.33 | 97.78/0.67 |
| `hard`, nine seeds | 97.49 | 97.41 |
| `jumps` | 100.00/0.00 | 99.99/0.67 |
| `minters-free` | 100.00 | 100.00 |
| `minters-paid` | 100.00/100.0 | 100.00/100.0 |
| `minters-quiet` | 99.99/42.2 | 100.00/42.2 |
| `ordinary` | 100.00 | 99.99 |
| `outage-cheats` | 99.51/7.09 | 99.48/7.21 |
| `outage` | 99.98 | 99.97 |
| `outside-peers` | 97.27 | 97.26 |
| `proxies-late` | 99.85/1.76 | 99.98/2.72 |
| `proxies-rounding` | 99.96/2.52 | 99.85/2.31 |
| `ratio-spoof` | 99.92/0.01 | 99.94/0.01 |
| `ring-booking` | 99.27/0.12 | 99.68/0.16 |
| `ring-dataless` | 99.74 | 99.74 |
| `ring-everywhere` | 99.66/0.07 | 99.71/0.02 |
| `ring-freeleech` | 99.61/0.09 | 99.48/0.12 |
| `ring-hiding` | 97.29/2.88 | 97.72/2.89 |
| `ring-informed` | 98.29/1.95 | 98.92/1.57 |
| `ring-leeching` | 96.55/13.4 | 96.88/13.9 |
| `ring-one-copy` | 99.99/96.6 | 99.99/96.3 |
| `ring-rotating` | 99.71/6.06 | 99.43/7.07 |
| `ring-serving-witnesses` | 97.95/1.04 | 98.10/1.13 |
| `ring-subtle` | 99.99/7.31 | 99.96/8.21 |
| `ring-turncoat` | 99.82/0.72 | 99.68/0.83 |
| `ring-unfinished` | 99.54/0.84 | 99.44/1.04 |
| `ring`, nine seeds | 98.44/0.79 | 98.28/0.63 |
| `skimmers` | 99.98/92.9 | 99.98/91.5 |
| `storm-dataless` | 98.33/16.7 | 98.42/16.7 |
| `storm-harsh` | 97.27/4.26 | 96.97/4.26 |
| `storm-informed` | 96.51/4.97 | 96.26/5.31 |
| `storm-lying-host` | 93.56/7.29 | 93.17/6.95 |
| `storm-small` | 97.33/66.3 | 97.36/66.1 |
| `storm-throttled` | 90.83/90.9 | 90.72/91.5 |
| `storm-unfinished` | 95.05/3.25 | 94.68/3.18 |
| `storm-unwatched` | 96.59/12.2 | 96.69/12.9 |
| `storm` | 98.68/1.25 | 98.67/1.26 |
| `surge-dataless` | 100.00/16.7 | 100.00/16.7 |
| `triplers` | 99.99/0.54 | 99.97/0.91 |
| `vanishing` | 99.58 | 99.58 |
| `vouched` | 100.00/0.11 | 100.00/0.11 |

Of 56 scenarios, 6 lost over 0.2 points of honest credit and 4 gained as much. Noise of that size remains: `ring` had lost 0.65 on four seeds and `hard` 0.21, and on nine seeds they lost 0.16 and 0.08.
`storm-harsh` and `hard+ring` lose the same with this entry's stages switched off, and `crowd-proxies` is paid as much with those or the patient bar off. So we put the proxies' gain down to conviction by uTP alone. The storms' loss was not traced.
Without audits, `chaff` is paid 1.4 points more, nearly all on one seed. That too stays with these stages off, and was not traced.

**The storm with a lying host.** Its test wanted 93% of honest bytes on one seed, and got 92.45 where the release has 94.91. With counting by proof switched off that seed gives 94.86, and 16 seeds equal the release, so the new counter is what draws storms anew.
On seeds 1 to 16 the release is under 93% seven times, and averages 93.58 against level 4's 93.09. On 40 further seeds with the streams above, it has 93.15/8.45 against 93.28/7.32. So we found no loss to fix, and the test now puts that limit on 16 seeds together. Its margin is still thin.
