# Paying inflaters last

**Problem.** Level 4 seemed to pay more fake bytes than the release: `crowd-proxies` 2.9% against 0.66%, and seven other scenarios 0.4 to 1.5 points more. Honest credit was over 0.2 points lower in six of 56,
and a rough model of the drawn piece cost 0.55 points in `hard`. [Those figures](rivals.md#measuring-with-audits) had no standard errors.

## Measuring first

`simulate.Config.Paired` gives each event, announce, connection, choke and choice of piece a random stream of its own. An extra audit then changes only the bytes near it. Seeded tests keep the single stream.
This plays both levels on the same seeds, with 400 members, or 3,000 in a storm, for two days:

```sh
go test ./internal/offline/evaluate -run '^$' -bench AgainstLevel3 -seed 500 -paired-seeds 14 -paired crowd-proxies,hard
```

Cells are the change from level 3 in points, with its standard error. Seeds from 500 were used for tuning. The drawn piece is modelled throughout.

| scenario, seeds | honest, before | after | fake, before | after |
| --- | --- | --- | --- | --- |
| `crowd-proxies`, 14 | −0.04 ± 0.08 | +0.09 ± 0.05 | +0.38 ± 0.51 | **−0.65 ± 0.23** |
| `hard+ring`, 7 and then 14 | **−0.48 ± 0.12** | +0.06 ± 0.11 | +0.22 ± 0.13 | **−0.21 ± 0.06** |
| `ring`, 14 | −0.35 ± 0.21 | −0.09 ± 0.24 | −0.14 ± 0.04 | −0.23 ± 0.05 |
| `triplers`, 7 | 0.00 | 0.00 | +0.10 ± 0.07 | +0.03 ± 0.03 |
| `proxies-late`, 7 | 0.00 | 0.00 | +0.29 ± 0.34 | −0.22 ± 0.21 |
| `ring-rotating`, 7 | +0.48 ± 0.55 | +0.04 ± 0.11 | −0.08 ± 0.29 | +0.08 ± 0.32 |
| `ring-subtle`, 7 | +0.01 ± 0.02 | −0.05 ± 0.03 | +1.4 ± 5.0 | −3.2 ± 3.9 |
| `hard`, 14 | −0.05 ± 0.03 | | | |
| `outage-cheats`, 7 | −0.01 ± 0.02 | | +0.11 ± 0.13 | |
| `gleaners`, 7 | 0.00 | | −0.56 ± 0.52 | |
| `jumps`, 7 | +0.02 ± 0.01 | | −0.03 ± 0.03 | |
| `chaff` without audits, 7 | 0.00 | | 0.00 | |

So most of the reported rises were noise, and so was the drawn piece's cost. `outage-cheats` is paid about 8% at both levels: its seed 1 is simply another community at each.

## The cause

In `crowd-proxies`, referred members had 1.44 of the 1.46% paid at level 3, and all of level 4's 1.84%. A convicted cheat ends with less than it really sent. Level 4 only refers those without uTP, so it has more members in an old leak.

A trace of one showed the leak. It claimed 296 GB in a period with a gap of 261 GB, and had sent 40. Its latest trial fell in the level 0.16 to 0.38, so it was paid 19% of its claim, or 57 GB.
The totals left it 35. Its tool draws a multiple from 5 to 9, which straddles two levels, and credit keeps the kindest estimate. The excess came out of the honest members' share.

## Options

| option | `ring`: honest, fake | `hard+ring`: honest, fake |
| --- | --- | --- |
| Level 4 as it was | −0.35, −0.14 | −0.48, +0.22 |
| With conviction by TCP, for diagnosis | −0.62, −0.05 | |
| With any piece as proof, for diagnosis | −0.63, +0.05 | |
| With convictions lowering the bar early, as at level 3 | −0.42, −0.03 | |
| **Inflaters bear the gap first (chosen)** | −0.09, −0.23 | +0.06, −0.21 |
| That, and convictions lower the bar early | −0.29, −0.18 | −0.33, −0.11 |
| That, and inflaters lower it too | −0.16, +0.09 | +0.33, +0.03 |

The honest figures have errors of about 0.2, and the fake ones 0.05 to 0.14. I had guessed that the patient bar cost the honest, and it does not. What a ring costs them falls on two or three fast members that are taken for its own, which pairing does not steady.

Two options were not built. Stopping a referred member's credit, or dividing its claims by the multiple, would let a neighbour who reads its sockets take its honest credit. Under the chosen rule it loses nothing in a period without a gap.

**Release by audit.** The first version held for as long as the belief did, and a pass counts for nothing there. Now two passes of the kind that showed the excess end the rule. Two is also what ends a swarm's trials after an excess.
That changed no figure of `crowd-proxies`. The two rings above were measured before it. For `impostor+guessed+probed+stalked`, honest credit changed by −0.17 ± 0.25, with 520 suspects against 509. For `outside-peers` it was +0.04 ± 0.02, with 30 against 31.

## A second probe of large claims

With the drawn piece, one of the sixteen storms of the lying host's test paid 24.8% of fake bytes, against a limit of 20. The host had vouched for a claim of 130 copies. Its probes were rightly dropped,
but only a probe that accuses was ever repeated, so nothing stood in. Now every probe of eight copies or more is repeated, within the old limit of three.

| on 14 seeds | `storm-lying-host`: honest, fake | honest suspects | `storm-harsh`: honest, fake |
| --- | --- | --- | --- |
| Before | −0.27 ± 0.34, −0.39 ± 0.41 | 0 | −0.06 ± 0.12, +0.02 ± 0.17 |
| **Second probes (chosen)** | +0.26 ± 0.39, −0.35 ± 0.44 | 0 | −0.11 ± 0.09, −0.05 ± 0.18 |
| And repeats queued at a quarter of their size, not a sixteenth | +0.91 ± 0.35, −0.09 ± 0.46 | 2 | −0.11 ± 0.12, +0.08 ± 0.27 |

Witnesses take 0.02 points more of the bytes. The mean gain is within the noise, and the change also redraws the failing storm, so the case for it is the traced claim. The worst of the sixteen is now 16.8%.
The last option was refused for its two suspects, which I did not trace. Switching off the new counter, the rivals or the drawn piece moved nothing beyond its error.
Seed 1 of that test credits 92.996% against level 3's floor of 93, so level 4 still meets that floor only on sixteen seeds together.

## On new seeds

These are seeds 920001 to 920004, played once after the rules were fixed. No honest member was convicted, and 40 were suspect in all, against 38.

| scenario | honest credited | change | fake paid | change |
| --- | --- | --- | --- | --- |
| `blocklists` | 100.00 | −0.00 ± 0.00 | | |
| `chaff` | 99.98 | +0.01 ± 0.01 | 2.12 | −0.02 ± 0.15 |
| `crowd-proxies` | 99.94 | +0.05 ± 0.05 | 1.93 | −0.42 ± 0.83 |
| `decoys` | 99.99 | +0.01 ± 0.01 | 0.04 | −0.04 ± 0.05 |
| `fakers-excused-known` | 99.99 | +0.01 ± 0.01 | 96.01 | −1.71 ± 1.28 |
| `fakers-excused` | 99.99 | −0.00 ± 0.00 | 19.20 | −6.85 ± 7.37 |
| `fakers-informed` | 99.95 | +0.02 ± 0.02 | 0.00 | −0.01 ± 0.01 |
| `fakers-latching` | 100.00 | +0.00 ± 0.00 | 0.23 | −0.06 ± 0.05 |
| `fakers-resetting` | 99.98 | +0.00 ± 0.01 | 0.00 | −0.00 ± 0.00 |
| `fakers-restless` | 100.00 | +0.00 ± 0.00 | 0.02 | +0.00 ± 0.00 |
| `fakers-weighted` | 99.99 | +0.00 ± 0.00 | 0.22 | −0.19 ± 0.19 |
| `fakers` | 99.97 | +0.00 ± 0.02 | 0.02 | −0.01 ± 0.00 |
| `framed` | 90.36 | −0.62 ± 0.47 | | |
| `freeleech-site` | 99.99 | −0.00 ± 0.00 | | |
| `gleaners` | 99.99 | −0.00 ± 0.00 | 2.85 | +0.72 ± 0.60 |
| `hard+ring` | 95.47 | +0.10 ± 0.31 | 0.26 | −0.16 ± 0.12 |
| `hard` | 96.91 | −0.15 ± 0.14 | | |
| `jumps` | 99.93 | +0.11 ± 0.11 | 0.17 | −0.12 ± 0.13 |
| `minters-free` | 100.00 | +0.00 ± 0.00 | 0.00 | +0.00 ± 0.00 |
| `minters-paid` | 99.99 | −0.01 ± 0.01 | 100.00 | +0.00 ± 0.00 |
| `minters-quiet` | 100.00 | −0.00 ± 0.00 | 38.80 | +0.00 ± 0.00 |
| `ordinary` | 100.00 | −0.00 ± 0.00 | | |
| `outage-cheats` | 99.75 | −0.01 ± 0.15 | 11.73 | −0.64 ± 2.62 |
| `outage` | 100.00 | −0.00 ± 0.00 | | |
| `outside-peers` | 96.15 | +0.01 ± 0.02 | | |
| `proxies-late` | 99.98 | −0.01 ± 0.01 | 2.45 | +0.65 ± 0.44 |
| `proxies-rounding` | 99.96 | −0.02 ± 0.01 | 3.40 | +0.05 ± 0.83 |
| `ratio-spoof` | 99.95 | −0.01 ± 0.02 | 0.01 | −0.01 ± 0.00 |
| `ring-booking` | 99.84 | +0.01 ± 0.13 | 0.13 | −0.01 ± 0.06 |
| `ring-dataless` | 99.86 | +0.04 ± 0.09 | 0.00 | +0.00 ± 0.00 |
| `ring-everywhere` | 99.79 | +0.06 ± 0.05 | 0.04 | −0.03 ± 0.01 |
| `ring-freeleech` | 99.28 | −0.20 ± 0.22 | 0.17 | −0.09 ± 0.23 |
| `ring-hiding` | 97.44 | −0.33 ± 0.45 | 2.67 | −0.14 ± 0.05 |
| `ring-informed` | 98.79 | −0.16 ± 0.07 | 1.64 | +0.20 ± 0.40 |
| `ring-leeching` | 96.73 | −0.83 ± 0.40 | 11.30 | +0.92 ± 0.56 |
| `ring-one-copy` | 100.00 | +0.00 ± 0.00 | 96.22 | −0.61 ± 0.29 |
| `ring-rotating` | 99.94 | +0.23 ± 0.22 | 8.65 | −3.10 ± 0.83 |
| `ring-serving-witnesses` | 98.32 | −0.01 ± 0.21 | 1.91 | +0.18 ± 0.18 |
| `ring-subtle` | 99.87 | −0.06 ± 0.02 | 18.98 | +6.44 ± 1.16 |
| `ring-turncoat` | 99.38 | +0.23 ± 0.21 | 0.59 | −0.05 ± 0.06 |
| `ring-unfinished` | 99.71 | +0.09 ± 0.14 | 1.44 | +0.09 ± 0.08 |
| `ring` | 99.60 | −0.00 ± 0.17 | 0.43 | −0.10 ± 0.07 |
| `skimmers` | 99.99 | +0.01 ± 0.01 | 100.00 | +0.00 ± 0.00 |
| `storm-dataless` | 98.98 | +0.13 ± 0.14 | 16.66 | −0.00 ± 0.00 |
| `storm-harsh` | 97.27 | +0.05 ± 0.32 | 2.98 | −0.15 ± 0.22 |
| `storm-informed` | 97.45 | +0.96 ± 0.24 | 5.08 | +0.34 ± 0.54 |
| `storm-lying-host` | 94.35 | +0.30 ± 0.60 | 6.52 | +0.59 ± 0.65 |
| `storm-small` | 96.64 | −0.40 ± 0.56 | 53.10 | −5.08 ± 4.90 |
| `storm-throttled` | 90.43 | −0.01 ± 0.10 | 94.39 | −0.21 ± 0.31 |
| `storm-unfinished` | 94.88 | +0.56 ± 1.51 | 2.80 | −0.79 ± 0.51 |
| `storm-unwatched` | 95.90 | +0.31 ± 0.30 | 11.39 | −0.61 ± 0.27 |
| `storm` | 98.37 | +0.22 ± 0.05 | 0.64 | −0.03 ± 0.18 |
| `surge-dataless` | 99.99 | +0.00 ± 0.01 | 16.67 | +0.00 ± 0.00 |
| `triplers` | 99.97 | −0.01 ± 0.01 | 0.88 | −1.09 ± 0.98 |
| `vanishing` | 99.71 | +0.02 ± 0.02 | | |
| `vouched` | 99.98 | −0.00 ± 0.00 | 0.00 | −0.03 ± 0.04 |

Six of those that looked worse got eight more seeds. These figures include the first four, for which they were picked, and so lean toward a loss.

| scenario | honest credited | change | fake paid | change |
| --- | --- | --- | --- | --- |
| `ring-subtle` | 99.91 | +0.03 ± 0.04 | 14.33 | +0.35 ± 1.83 |
| `ring-leeching` | 95.97 | −0.63 ± 0.31 | 14.12 | +0.22 ± 0.60 |
| `framed` | 89.44 | −0.35 ± 0.18 | | |
| `ring-hiding` | 97.53 | −0.24 ± 0.31 | 3.22 | −0.01 ± 0.18 |
| `proxies-late` | 99.96 | −0.01 ± 0.01 | 3.57 | +0.46 ± 0.23 |
| `gleaners` | 99.98 | +0.00 ± 0.01 | 1.52 | +0.57 ± 0.57 |

## The worst three, on fresh seeds

Three figures were two standard errors on the bad side, as two or three of a hundred should be by chance. `ring-leeching` lost 0.70 without the drawn piece and 1.25 without the rivals' stages, and the inflaters' rule was suspected for `framed`.
A tester played them again, with no rule changed.

| figure | seeds 930001 to 930020 | further seeds | both, weighted by seeds |
| --- | --- | --- | --- |
| Honest credit in `framed` | +0.05 ± 0.08 | | |
| Honest credit in `ring-leeching` | +0.06 ± 0.45 | +0.15 ± 0.17 on 79 | +0.13 ± 0.16 |
| Fake bytes in `proxies-late` | +0.46 ± 0.34 | −0.75 ± 0.26 on 58 | −0.44 ± 0.21 |

The further seeds were added because the first 20 settled only `framed`. They ran for a fixed time, from 951001 and 952001 for `proxies-late`, and from 953001, 954001 and 955001 for the ring.
There the ring left 56 honest suspects against level 3's 63, and none convicted.
So none of the three losses held, and nothing was changed. The two batches of `proxies-late` differ by nearly three standard errors, so its errors are probably too small, and no gain is claimed.

## What is left

- **`ring-subtle`** showed +6.4 ± 1.2 on four seeds and nothing on twelve, so errors from four seeds are themselves rough.
- **Not tried:** paying an inflater by the median of its multiples, dropping both kinds of audit of a host that is an outlier in one, and any size but eight copies for second probes.

## The tests' cost

No two of package `evaluate`'s simulations were found to be alike, so no run could be shared. A run's profile is flat: announces take 28%, witness reports 20%, the planner 17% and scoring 8%.
Seven tests waited for each other, and one played 17 storms in turn. They now run side by side, with less garbage collection. The package still takes 17 to 19 minutes of CPU time, and its gain on 32 cores was not measured.
