# Tables behind the evaluation

[Evaluation](../docs/evaluation.md) has the summaries and the commands.

## Version 2: what cheats gain

Seeds 8000 to 8002 at commit 55a4f9e, without / with audits. With audits, honest members beside `ring-hiding` got 97.8% where version 1 gave 99.6%. I did not trace that.

| scenario | flagged | convicted | convicted in time | fake credited | GB a liar a day | honest credited |
| --- | --- | --- | --- | --- | --- | --- |
| `ring-hiding` | 92.67% / 94.67% | 0.00% / 0.00% | 0.00% / 0.00% | 0.58% / 0.62% | 0.62 / 0.37 | 99.85% / 97.78% |
| `ring-serving-witnesses` | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 1.51% / 0.49% | 1.30 / 0.48 | 98.88% / 99.42% |
| `ring-informed` | 99.33% / 95.33% | 0.00% / 0.00% | 0.00% / 0.00% | 0.43% / 1.12% | 0.50 / 0.84 | 99.71% / 99.18% |
| `fakers-informed` | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 3.32% / 0.46% | 0.66 / 0.12 | 99.93% / 99.96% |
| `ring-subtle` | 10.00% / 99.33% | 0.00% / 62.00% | 0.00% / 40.43% | 59.56% / 0.51% | 1.91 / 0.01 | 99.61% / 99.99% |
| `ring-one-copy` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 99.36% / 99.00% | 10.76 / 9.06 | 99.99% / 99.99% |
| `jumps` | 98.33% / 100.00% | 0.00% / 0.00% | - / - | 0.22% / 0.01% | 0.41 / 0.02 | 99.95% / 99.97% |
| `outage-cheats` | 18.33% / 18.33% | 0.00% / 0.00% | 0.00% / 0.00% | 8.84% / 6.27% | 0.79 / 0.61 | 99.96% / 99.96% |
| `ring-leeching` | 72.67% / 46.00% | 0.00% / 0.00% | 0.00% / 0.00% | 8.75% / 11.01% | 4.12 / 3.25 | 99.27% / 98.69% |
| `ring-unfinished` | 97.33% / 98.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.24% / 0.63% | 0.25 / 0.65 | 99.63% / 99.49% |
| `decoys` | 75.00% / 96.67% | 0.00% / 41.67% | 0.00% / 14.29% | 1.75% / 0.50% | 0.43 / 0.13 | 99.96% / 99.97% |
| `chaff` | 88.33% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 6.16% / 1.58% | 0.75 / 0.09 | 99.90% / 99.96% |
| `fakers-restless` | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.07% / 0.14% | 0.06 / 0.12 | 99.99% / 100.00% |
| `fakers-resetting` | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.08% / 0.06% | 0.03 / 0.02 | 100.00% / 100.00% |
| `ring-turncoat` | 63.76% / 98.67% | 0.00% / 71.33% | - / - | 3.38% / 0.62% | 0.90 / 0.19 | 99.72% / 99.66% |
| `ring-rotating` | 44.06% / 92.09% | 0.00% / 49.64% | - / - | 7.62% / 4.68% | 1.93 / 0.79 | 99.82% / 99.88% |
| `skimmers` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 99.81% / 100.00% | 0.42 / 0.32 | 99.99% / 100.00% |
| `gleaners` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 93.59% / 85.19% | 1.87 / 1.46 | 99.99% / 99.98% |
| `fakers-excused` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 69.03% / 59.43% | 5.69 / 4.70 | 99.97% / 99.99% |
| `fakers-excused-known` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 96.35% / 86.75% | 15.36 / 13.51 | 99.90% / 99.96% |
| `minters-free` | 77.78% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 43.66% / 0.00% | 49.06 / 0.00 | 100.00% / 100.00% |
| `minters-paid` | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 100.00% | 9.89 / 10.25 | 100.00% / 100.00% |
| `minters-quiet` | 50.00% / 50.00% | 0.00% / 0.00% | 0.00% / 0.00% | 40.62% / 47.75% | 2.87 / 3.98 | 100.00% / 100.00% |
| `vouched` | 0.00% / 44.44% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 0.74% | 11.73 / 0.08 | 99.97% / 99.99% |
| `flaky+hard+fakers+ring` | 92.31% / 100.00% | 0.00% / 39.33% | 0.00% / 31.99% | 0.72% / 0.15% | 0.36 / 0.08 | 96.66% / 96.15% |

![How many members of each kind reach each score](../docs/images/scores.png)

![Credit against real upload](../docs/images/credit.png)

![Share of liars convicted, by time since the first lie](../docs/images/detection.png)

On `ring` without audits, a threshold of 100 Mbit/s convicts 101 of 2,850 honest members and pays 8% of the fake bytes. Three standard deviations above a window's mean speed convicts 305, and pays 13%.

## Version 2: conviction

```sh
lanternhold evaluate --audits --witness-hosts 12 --bar-members 400000 --seed 7000 --seeds 6 SCENARIO...
```

These seeds were not used in tuning. Staff replace a passkey two hours after they are asked. Witnesses took 0.4 to 0.5% of the bytes, in 4.6 trials for each member and day.

| scenario | cheats | at the bar in time (target 95%) | convicted in time (target 80%) | median | fake credited |
| --- | --- | --- | --- | --- | --- |
| `ring` | 300 | 99.0% | 84.4% | 13.7 h | 0.11% |
| `triplers` | 120 | 100% | 100% | 5.7 h | 0.56% |
| `ghosts` | 120 | 98.9% | 89.4% | 6.3 h | 0.51% |

No honest member reached the bar in these runs. Fakers that serve nothing are never convicted: all 240 were suspect, and kept at most 0.14% of their claims.

Each of these scenarios has 300 honest victims over three days. **None was convicted.** Anyone who downloads from a seeder unannounced can still have those bytes held, and make it suspect.

| scenario | at the bar | suspect | credited | scenario | at the bar | suspect | credited |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `besieged` | 0 | 300 | 1% | `queued` | 0 | 257 | 54% |
| `besieged-new` | 0 | 300 | 0% | `split-route` | 0 | 300 | 0% |
| `censored` | 0 | 141 | 79% | `stalled` | 0 | 178 | 70% |
| `stolen` | 0 | 298 | 10% | `stalked` | 0 | 278 | 66% |
| `stolen-proxy` | 300 | 300 | 59% | `probed` | 0 | 294 | 47% |
| `stolen-neighbour` | 300 | 300 | 12% | `slandered` | 0 | 215 | 74% |
| `impostor` | 0 | 300 | 19% | `slandered-2` | 0 | 229 | 68% |
| `guessed` | 0 | 153 | 72% | | | | |

The credited share is of all claims under the passkey, a thief's and an enemy's bytes included. A thief with the data takes the passkey to the bar, and the new passkey locks it out.

Cheats who know every witness are never convicted. With `--seeds 2 --duration 336h`, all 120 ended suspect. Drawn enclosures passed a confidence of 0.99 for the owners of 59% of
`ring-informed`'s fake bytes and 73% of `fakers-informed`'s, which **misses** the target of 75%. One of the 4,500 victims above passed it too, in `besieged`.

## The simulator against real clients

`go test ./internal/offline/simulate -run Resemble -v` measures the recorded libtorrent swarms and a model of them with
the same code. The choking rules were adjusted until these agreed.

| | set a, recorded | modelled | set c, recorded | modelled |
| --- | --- | --- | --- | --- |
| A swarm's uploads over its downloads | 1.006 | 1.002 | 1.007 | 1.002 |
| Flash crowd: log deviation of the same, by minute | 0.075 | 0.050 | 0.039 | 0.066 |
| Log deviation of upload rates | 1.29 | 1.33 | 1.19 | 1.36 |
| Peers that gave a waiting witness nothing | 50% | 45% | 24% | 33% |
| Log deviation of received over claimed | 1.40 | 1.35 | 1.07 | 1.24 |
| Log deviation of the rate while unchoked over the claimed rate | 0.58 | 0.70 | 0.82 | 1.10 |
| Audited seeders that gave nothing | 0% | 0% | 0% | 0.4% |
| Audited seeders that gave at most five pieces | 64% | 46% | 59% | 41% |

The scenario `real-bytes` follows the recipe of [`lanternhold swarm`](../docs/testing.md#the-real-byte-swarm), so that the model can also be compared
with a run that moves real bytes.

## Version 1

These were measured at commit 36a7eba, with `--targets` and seeds from 4000.

### Without audits

| figure | target | measured | result |
| --- | --- | --- | --- |
| honest convicted, recorded | 0 | 0 of 2004 | met |
| honest convicted, simulated | 0 | 0 of 220800 | met |
| verdicts on those members | at least 10000000 | 12050478 | met |
| honest past confidence 0.9 | at most 10% | 0.00% | met |
| hard cases past confidence 0.9 | at most 10% | 0.00% | met |
| honest past confidence 0.99 | at most 1% | 0.00% | met |
| hard cases past confidence 0.99 | at most 1% | 0.00% | met |
| honest past confidence 0.999 | at most 0.1% | 0.00% | met |
| hard cases past confidence 0.999 | at most 0.1% | 0.00% | met |
| honest bytes credited, ordinary swarms | at least 99.5% | 99.96% | met |
| honest suspect, ordinary swarms | at most 0.5% | 0.00% | met |
| honest bytes credited, rings about | at least 99% | 99.65% | met |
| honest suspect, rings about | at most 0.5% | 0.14% | met |
| honest bytes credited, outages | at least 95% | 99.96% | met |
| honest suspect, outages | at most 0.5% | 0.00% | met |
| honest bytes credited, outside peers | at least 95% | 96.71% | met |
| honest suspect, outside peers | at most 0.5% | 1.26% | MISSED |
| honest bytes credited, hard cases | at least 95% | 99.96% | met |
| honest suspect, hard cases | at most 0.5% | 0.00% | met |
| honest bytes credited, hard cases and a ring | at least 95% | 99.85% | met |
| honest suspect, hard cases and a ring | at most 0.5% | 0.15% | met |
| honest bytes credited, framed seeders about | at least 95% | 94.11% | MISSED |
| honest suspect, framed seeders about | at most 0.5% | 0.83% | MISSED |
| baseline under a 40% ring, median over windows | at most 1.25 times | 1.03 times (90th percentile 1.57); the mean 5.2 times | met |
| ring: suspect or convicted | at least 90% | 98.67% | met |
| ring: fake bytes credited | at most 4% | 0.20% | met |
| ring-everywhere: suspect or convicted | at least 90% | 98.67% | met |
| ring-everywhere: fake bytes credited | at most 4% | 0.12% | met |
| ring-booking: suspect or convicted | at least 90% | 99.83% | met |
| ring-booking: fake bytes credited | at most 4% | 0.45% | met |
| ring-freeleech: suspect or convicted | at least 90% | 99.83% | met |
| ring-freeleech: fake bytes credited | at most 4% | 0.61% | met |
| ring-hiding: suspect or convicted | at least 90% | 94.00% | met |
| ring-hiding: fake bytes credited | at most 4% | 0.66% | met |
| ring-serving-witnesses: suspect or convicted | at least 90% | 99.17% | met |
| ring-serving-witnesses: fake bytes credited | at most 4% | 2.03% | met |
| real-a-inflate: fake bytes credited | at most 5% | 4.22% | met |
| real-a-inflate: honest bytes credited | at least 90% | 95.53% | met |
| real-a-ring: fake bytes credited | at most 5% | 1.43% | met |
| real-a-ring: honest bytes credited | at least 90% | 100.00% | met |
| real-c-inflate: fake bytes credited | at most 5% | 3.13% | met |
| real-c-inflate: honest bytes credited | at least 90% | 93.91% | met |
| real-c-ring: fake bytes credited | at most 5% | 1.07% | met |
| real-c-ring: honest bytes credited | at least 90% | 99.07% | met |
| storms: honest convicted | 0 | 0 of 125400 | met |
| storm-clean: honest bytes credited | at least 99% | 99.97% | met |
| storm: honest bytes credited | at least 99% | 87.47% | MISSED |
| storm: fake bytes credited | at most 3% | 25.70% | MISSED |
| surge+ring-everywhere+fakers: honest bytes credited | at least 99% | 99.48% | met |
| surge+ring-everywhere+fakers: fake bytes credited | at most 3% | 0.46% | met |
| guilty in a window with missing reports | 0 | 0 in 12528 windows | met |
| honest, but blocks witnesses and serves outside peers, 3 days | none | 0 convicted and 166 suspect of 240, 39.64% credited | |

- **Outside peers and framed seeders** send bytes that no member received. They are 2% and 1% of their communities, and all of
  the suspects in those rows. They keep only 36% and 12% of their own bytes. Whether that puts their community under 95% depends on how much
  the framed happen to send: it was 95.57% on the seeds from 1000, and 93.37% from 3000.
- **Rings about** pools six rings. The worst is `ring-serving-witnesses`, which alone misses, and leaves the honest 98.88%.
- **`storm`** has 3,000 members who claim 11 times their upload and 600 fakers among 60,000, in one swarm, and nobody has
  a record. Each meets about one witness, which is too little to say whose bytes are missing. In `surge` 10,000 members
  have a day's record before the storm; its figures cover both days, and not the storm alone.
- **Recorded set a** was used in tuning, so set c is the test.
- The row on **missing reports** covers all 445 runs, and takes the shard's word for which windows lack one.

### With audits

| figure | target | measured | result |
| --- | --- | --- | --- |
| honest convicted | 0 | 0 of 55200 | met |
| honest convicted, 30 days of framing, outside peers and blocklists | 0 | 0 of 1176 | met |
| honest convicted, with late, repeated and lost messages | 0 | 0 of 2700 | met |
| honest past confidence 0.9 | at most 10% | 0.00% | met |
| hard cases past confidence 0.9 | at most 10% | 0.00% | met |
| honest past confidence 0.99 | at most 1% | 0.00% | met |
| hard cases past confidence 0.99 | at most 1% | 0.00% | met |
| honest past confidence 0.999 | at most 0.1% | 0.00% | met |
| hard cases past confidence 0.999 | at most 0.1% | 0.00% | met |
| bytes that witnesses take, worst scenario | at most 1% | 0.57% | met |
| fakers: convicted in time | at least 95% | 100.00% | met |
| fakers: fake bytes credited | at most 1% | 0.18% | met |
| ring: convicted in time | at least 95% | 100.00% | met |
| ring: fake bytes credited | at most 1% | 0.26% | met |
| ring-everywhere: convicted in time | at least 95% | 99.30% | met |
| ring-everywhere: fake bytes credited | at most 1% | 0.12% | met |
| ring-booking: convicted in time | at least 95% | 99.29% | met |
| ring-booking: fake bytes credited | at most 1% | 0.00% | met |
| ring-freeleech: convicted in time | at least 95% | 99.12% | met |
| ring-freeleech: fake bytes credited | at most 1% | 0.00% | met |
| honest, but blocks witnesses and serves outside peers, 3 days | none | 0 convicted and 47 suspect of 60, 44.27% credited | |
| honest, but blocks witnesses and serves outside peers, 30 days | none | 0 convicted and 19 suspect of 24, 17.93% credited | |

`fakers` pools five kinds. Taken alone, **the proxies that triple their count often miss the 1%**: they keep 0.01% of their fake bytes here, but kept
5.07%, 4.80% and 0.78% on the seeds from 1000, 2000 and 3000. Those are paid in the hours before their conviction. Each of the other four keeps at most 0.45%.

### What cheats still gain

Each cell gives the figure without audits, and then with them. Runs last three days. `lanternhold simulate` says what each
scenario does, and [the method](../docs/method.md#what-cheats-can-still-gain) why it cannot be stopped. Those from `ring-leeching` to `vouched`
were written against the scorer's source. *GB a liar a day* is the credit beyond what was really sent.

| scenario | liars flagged | convicted | convicted in time | fake credited | GB a liar a day | honest credited |
| --- | --- | --- | --- | --- | --- | --- |
| ring-hiding | 94.00% / 95.33% | 0.00% / 0.00% | 0.00% / 0.00% | 0.66% / 0.50% | 0.64 / 0.54 | 99.84% / 99.56% |
| ring-serving-witnesses | 99.17% / 93.33% | 0.00% / 0.00% | 0.00% / 0.00% | 2.03% / 1.43% | 1.57 / 1.19 | 98.88% / 99.44% |
| ring-informed | 98.67% / 88.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.14% / 1.01% | 0.15 / 1.38 | 99.71% / 98.46% |
| fakers-informed | 99.17% / 96.67% | 0.00% / 0.00% | 0.00% / 0.00% | 2.63% / 2.60% | 0.69 / 0.56 | 99.92% / 99.90% |
| ring-subtle | 13.50% / 77.33% | 0.00% / 76.00% | 0.00% / 70.50% | 64.23% / 17.18% | 1.96 / 0.56 | 99.85% / 99.99% |
| ring-one-copy | 1.50% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 96.03% / 97.49% | 6.77 / 8.61 | 99.95% / 99.97% |
| jumps | 95.00% / 85.00% | 0.00% / 0.00% | - / - | 0.10% / 0.06% | 0.16 / 0.09 | 99.92% / 99.94% |
| outage-cheats | 14.89% / 15.52% | 0.00% / 0.00% | 0.00% / 0.00% | 6.05% / 4.75% | 0.68 / 0.63 | 99.88% / 99.90% |
| ring-leeching | 76.00% / 46.00% | 0.00% / 0.00% | 0.00% / 0.00% | 12.48% / 9.87% | 4.13 / 5.46 | 99.16% / 98.21% |
| ring-unfinished | 100.00% / 94.67% | 0.00% / 0.00% | 0.00% / 0.00% | 0.05% / 0.55% | 0.07 / 0.76 | 99.64% / 99.39% |
| decoys | 78.33% / 90.00% | 0.00% / 50.00% | 0.00% / 68.18% | 0.89% / 2.10% | 0.36 / 0.65 | 99.96% / 99.97% |
| chaff | 98.33% / 98.33% | 0.00% / 75.00% | 0.00% / 64.29% | 3.83% / 1.63% | 0.39 / 0.15 | 99.97% / 99.96% |
| fakers-restless | 100.00% / 100.00% | 0.00% / 100.00% | 0.00% / 100.00% | 0.12% / 0.02% | 0.10 / 0.01 | 99.97% / 99.96% |
| fakers-resetting | 100.00% / 100.00% | 0.00% / 100.00% | 0.00% / 70.00% | 0.07% / 0.02% | 0.05 / 0.01 | 99.98% / 99.98% |
| ring-turncoat | 63.09% / 95.92% | 0.00% / 89.12% | - / - | 2.48% / 0.98% | 0.66 / 0.23 | 99.67% / 99.44% |
| ring-rotating | 46.62% / 70.99% | 0.00% / 31.30% | - / - | 15.45% / 16.89% | 2.65 / 2.25 | 99.79% / 99.75% |
| skimmers | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 95.80% / 91.12% | 0.61 / 0.31 | 99.93% / 99.97% |
| gleaners | 33.33% / 6.67% | 0.00% / 0.00% | 0.00% / 0.00% | 76.86% / 87.49% | 1.80 / 2.09 | 99.97% / 99.96% |
| minters-free | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 31.89% / 25.31% | 19.49 / 34.49 | 99.98% / 99.99% |
| minters-paid | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 100.00% | 8.54 / 9.71 | 99.99% / 99.96% |
| vouched | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 100.00% | 15.14 / 10.92 | 99.96% / 99.97% |
| flaky+hard+fakers+ring | 92.64% / 99.33% | 0.00% / 98.00% | 0.00% / 94.16% | 1.77% / 0.66% | 0.88 / 0.37 | 99.83% / 99.57% |

- **A cheat that knows the witnesses, or never seeds alone, is not convicted.** Most of its fake bytes stay held.
- **`decoys`** pools fakers, who are convicted, with proxies, who are not and keep 14.70% with audits.
- **`skimmers` and `gleaners`** stay inside what honest books can be off by.
- **`minters-free`** have ten accomplices each, whose free downloads stop backing them after four swarms, so the share falls
  with time. More accomplices lift that cap. The accomplice of **`minters-paid`** is charged for every byte, which moves ratio
  from one account to another.
- **`vouched`** run a witness machine, which can mint any amount. Its false receipts also use up the audit budget. Revoking it
  takes back no credit.

### What enemies can do

Again without audits, and then with them. The first two rows count all honest members over three days. The others count only
the victims, over seven.

| scenario | members | convicted | suspect | credited |
| --- | --- | --- | --- | --- |
| spoilers | 2760 / 2760 | 0 / 0 | 2 / 0 | 99.33% / 99.27% |
| deniers | 3000 / 3000 | 0 / 0 | 60 / 12 | 97.89% / 97.90% |
| probed | 30 / 30 | 0 / 0 | 8 / 0 | 92.43% / 90.57% |
| stalked | 30 / 30 | 0 / 0 | 4 / 30 | 91.68% / 77.83% |
| slandered | 30 / 30 | 0 / 0 | 29 / 30 | 79.24% / 83.04% |
| besieged | 30 / 30 | 0 / 0 | 30 / 30 | 1.42% / 1.01% |
| besieged-new | 30 / 30 | 0 / 30 | 30 / 0 | 0.19% / 0.00% |

Anyone who downloads from a seeder unannounced can have those bytes held, and make it suspect. A victim of `besieged` has two
days of peace first. That protects those who [earn a record](../docs/method.md#conviction) in them, but not always: **one of 30 was convicted** on the seeds from 3000, and
4 of 30 with one day of peace (measured on the first release). The lying machine of `slandered` raises its victims' stated confidence past
0.999 in 28 of 30 cases, and only the rule that one machine cannot convict saves them.

Not simulated: two lying machines, an enemy on its victim's own address, and a client that passes a witness on by peer exchange.
The first can convict, and the other two give away an audit's draw.

### Backtest

| figure | target | measured | result |
| --- | --- | --- | --- |
| lines a second on 4 cores, 10000 members | at least 500000 | 626029 (499517 to 648578) | met |
| memory over a trace twice as long | at most 1.25 times | 41.9 MB in 7 days, 47.2 MB in 14 | met |

The speed **depends on the machine**. This figure is from an EPYC of family 26, with the trace already in memory. On another EPYC, otherwise
idle, the whole `lanternhold backtest` command gave 411,000 at commit 49dace7, which misses.

### Beside two simple rules

Without audits, over 12 seeds of 1,000 members, and one storm:

| trace | rule | honest convicted | honest credited | liars flagged | fake credited |
| --- | --- | --- | --- | --- | --- |
| ordinary | Lanternhold | 0 | 99.96% | - | - |
| ordinary | speed threshold | 484 | 74.82% | - | - |
| ordinary | mean rule | 1872 | 52.85% | - | - |
| hard | Lanternhold | 0 | 99.96% | - | - |
| hard | speed threshold | 402 | 56.98% | - | - |
| hard | mean rule | 1952 | 45.32% | - | - |
| ring | Lanternhold | 0 | 99.79% | 98.67% | 0.20% |
| ring | speed threshold | 505 | 75.13% | 44.00% | 9.62% |
| ring | mean rule | 1332 | 65.25% | 57.67% | 11.24% |
| fakers | Lanternhold | 0 | 99.92% | 89.98% | 0.48% |
| fakers | speed threshold | 507 | 75.67% | 3.34% | 84.96% |
| fakers | mean rule | 1413 | 60.92% | 62.44% | 18.62% |
| storm | Lanternhold | 0 | 87.47% | 0.00% | 25.70% |
| storm | speed threshold | 2144 | 66.83% | 33.43% | 13.42% |
| storm | mean rule | 193 | 93.42% | 20.45% | 29.15% |

## Level 3: what cheats gain

Seed 91000 at commit 6597f50, without / with audits. The pictures above are from this run.

| scenario | liars flagged | convicted | convicted in time | fake credited | GB a liar a day | honest credited |
| --- | --- | --- | --- | --- | --- | --- |
| ring-hiding | 92.50% / 88.00% | 0.00% / 0.00% | 0.00% / 0.00% | 1.01% / 1.78% | 1.11 / 1.28 | 99.71% / 99.15% |
| ring-serving-witnesses | 99.50% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 1.76% / 1.23% | 1.41 / 1.02 | 99.15% / 99.57% |
| ring-informed | 94.50% / 96.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.33% / 1.50% | 0.35 / 1.44 | 99.68% / 99.81% |
| fakers-informed | 97.50% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 1.14% / 0.00% | 0.59 / 0.00 | 99.94% / 99.91% |
| ring-subtle | 8.00% / 100.00% | 0.00% / 72.00% | 0.00% / 43.75% | 61.97% / 1.66% | 1.75 / 0.07 | 99.79% / 100.00% |
| ring-one-copy | 0.50% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 97.10% / 96.17% | 7.79 / 6.83 | 99.99% / 100.00% |
| jumps | 92.50% / 90.00% | 0.00% / 0.00% | - / - | 0.01% / 0.11% | 0.02 / 0.21 | 99.99% / 99.97% |
| outage-cheats | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / - | 3.38% / 1.38% | 1.73 / 0.70 | 99.85% / 99.87% |
| ring-leeching | 82.00% / 50.00% | 0.00% / 0.00% | 0.00% / 0.00% | 7.69% / 5.14% | 5.12 / 3.30 | 98.49% / 99.41% |
| ring-unfinished | 98.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.09% / 0.63% | 0.09 / 0.88 | 99.56% / 99.43% |
| decoys | 65.00% / 90.00% | 0.00% / 30.00% | 0.00% / 15.38% | 0.70% / 0.19% | 0.42 / 0.11 | 99.99% / 99.97% |
| chaff | 90.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 1.19% / 1.31% | 0.19 / 0.18 | 99.99% / 99.98% |
| fakers-restless | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.04% / 0.00% | 0.03 / 0.00 | 100.00% / 100.00% |
| fakers-resetting | 100.00% / 100.00% | 0.00% / 0.00% | 0.00% / 0.00% | 0.03% / 0.00% | 0.04 / 0.00 | 100.00% / 100.00% |
| ring-turncoat | 89.80% / 100.00% | 0.00% / 72.00% | - / - | 0.81% / 0.31% | 0.39 / 0.09 | 99.94% / 99.89% |
| ring-rotating | 39.58% / 78.26% | 0.00% / 54.35% | - / - | 7.18% / 3.61% | 2.06 / 1.12 | 99.20% / 99.83% |
| skimmers | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 100.00% | 0.60 / 0.23 | 99.99% / 99.99% |
| gleaners | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 90.89% / 1.83% | 2.69 / 0.02 | 99.97% / 100.00% |
| fakers-excused | 0.00% / 20.00% | 0.00% / 0.00% | 0.00% / 0.00% | 77.94% / 11.08% | 6.73 / 0.75 | 99.93% / 99.99% |
| fakers-excused-known | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 99.51% / 84.05% | 16.67 / 9.23 | 99.92% / 99.99% |
| minters-free | 66.67% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 33.49% / 0.00% | 24.80 / 0.00 | 100.00% / 100.00% |
| minters-paid | 0.00% / 0.00% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 100.00% | 9.82 / 7.75 | 100.00% / 100.00% |
| minters-quiet | 50.00% / 50.00% | 0.00% / 0.00% | 0.00% / 0.00% | 39.04% / 38.40% | 3.21 / 3.05 | 100.00% / 100.00% |
| vouched | 0.00% / 33.33% | 0.00% / 0.00% | 0.00% / 0.00% | 100.00% / 2.48% | 25.65 / 0.48 | 99.99% / 100.00% |
| flaky+hard+fakers+ring | 91.00% / 100.00% | 0.00% / 40.00% | 0.00% / 34.04% | 0.84% / 0.22% | 0.39 / 0.12 | 96.40% / 97.97% |

## Real clients on earlier builds

The command is `go test -tags debian -v ./internal/load/clients`. These results are from earlier builds. The interval is 10 s, and the bar is that of a few dozen members at most.

| test | result |
| --- | --- |
| Closed audits of each client, connectable or not | All passed, with no claim above the request and Transmission's 13 bytes. |
| Each client behind a tripling proxy, with a staff order | All were convicted, in 53 to 63 s by six machines. With `-unconnectable` all were referred within 170 s by twelve, and kept under half of their claims. |
| A ring of four and a tripling proxy, with three machines and no order | The three that can be dialled were convicted, after 78 to 109 s, and the other two were referred. |
| Four fakers that serve nothing, in that run | All were suspect, and none was credited a byte. |
| Six honest clients in that run, one of which blocks every witness | All stayed good. When the last cheat was caught, four had 99.9 to 100% credited, the one in the ring's swarms 90%, and the one that blocks 77%. |
| Transmission that mostly serves peers outside the tracker | It was suspect, with 12% credited. |
| Serving audits of clients whose uplink is full | 3 of 32 got nothing, and median waits were 0 to 30 s. |

A pair below is honest bytes credited / fake bytes paid, in percent. In an earlier build, with real bytes, three nodes and 64 witnesses on one machine, a storm of 1,000 [light peers](../docs/testing.md#the-real-byte-swarm) with 50 elevenfold inflaters gave 99.95/1.0.
One of 400 honest libtorrent clients credited 98.7%, against 94.9% with plain lists.
