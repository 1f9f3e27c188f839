# Further attempts at the scorer

**Problem.** R41, R44, R45 and R47 are misses of the scorer's targets. Each change below was built by itself, and run beside the unchanged scorer on paired seeds from 5101000 and 5102000. The samples are small.

| change | community | honest bytes credited | fake bytes paid | taken |
| --- | --- | --- | --- | --- |
| A short budget cuts a storm's claims alike | `storm-revived`, 2,000 members, 2 seeds | 92.1 to 100 | | only there: no witness, and an innocent gap |
| | `storm-unwatched` | 96.3 to 97.6 | 16.5 to 17.7 | no |
| | `storm-throttled` | 91.4 to 95.8 | 82.4 to 87.7 | no |
| A storm's bar is four times as high | `storm-small` | 98.2 to 94.6 | 59.9 to 46.2 | no |
| | `storm-harsh` | 98.2 to 92.8 | 5.5 to 2.0 | no |
| A good record earns no slack without a piece | `fakers-excused-known`, 400 members, 3 seeds | the same | 99.2 to 93.2 | no |
| No gap is shared | the same, and `hard` | 97.3 to 96.2 in `hard` | 99.2 to 99.6 | no |
| Unaudited swarms deny the slack too | `real-c-phantom`, and `hard` | 98.1 to 97.9 in `hard` | 46.3 to 0.7 | no |
| Small claims are not favoured | the same | the same | the same | no |
| The bar is 100 until age 16 beside a large gap | a ring and four tools, 200 members, 30 seeds | +0.37 ± 0.29 | the ring's 3.3 to 2.3 | no |
| The totals raise no odds beside a large gap | the same | -0.32 ± 0.19 | 3.3 to 2.8 | no |

We had taken the old seeders' loss for a limit of the evidence, because it has a twin. The twin shows only that someone must bear the gap, and not who.

The higher bar has now gained about a point twice, here and [before](patient-bar.md), and still misses both targets. With it, the cheats of `TestKnownBugARingsNewcomerIsPaidForItsFirstSwarm` keep only 0.2%, and the twenty seeds beside that test pass. Level 5 has since taken it.

## Honest credit against the last release

On seed 5100001, 58 scenarios with audits gave honest members 0.15 points more on average than fcb8111c. Eleven rose by over 0.2, and nine fell by as much, by up to 5.3. Any change draws other audits, so single runs say little.
Those nine were run again at levels 4 and 5 of one build, on paired seeds from 5103000, with 200 members for two days. These are the changes, with their standard errors.

| scenario | seeds | points of honest credit |
| --- | --- | --- |
| `framed` | 16 | 0.12 ± 0.09 |
| `ring-everywhere` | 16 | 0.04 ± 0.03 |
| `ring-informed` | 29 | -0.09 ± 0.13 |
| `ring-leeching` | 16 | -0.01 ± 0.07 |
| `slandered-2` | 16 | -0.11 ± 0.04 |
| `stalked` | 16 | -0.11 ± 0.06 |
| `stalled` | 16 | 0.23 ± 0.13 |
| `stolen` | 16 | 0.12 ± 0.16 |
| `stolen-neighbour` | 16 | -0.06 ± 0.07 |

We then compared commit c434ed32 with its own level 4, which gave the release's figures on a seed that we checked. Every audited scenario of the evaluation had at least five paired seeds, and those that seemed to fall got more.
Each storm, of 1,500 members, and each scenario without audits had one seed, and none of those fell by over 0.04. No honest member was convicted in any of 560 runs. These are the lowest, and those that had been in doubt.

| scenario | seeds | points of honest credit |
| --- | --- | --- |
| `ring-hiding` | 93 | -0.18 ± 0.18 |
| `stolen-proxy` | 17 | -0.17 ± 0.05 |
| `queued` | 13 | -0.16 ± 0.08 |
| `ring-freeleech` | 53 | -0.14 ± 0.08 |
| `framed` | 30 | 0.02 ± 0.17 |
| `ring-informed`, before the higher bar | 100 | 0.05 ± 0.06 |
| `ring-informed`, with its first version | 100 | 0.00 ± 0.09 |

So `ring-informed` had not fallen. No estimate is past the limit of 0.2, but the first five are too uncertain to show that they keep it. The fall in `stolen-proxy` looks real, and was not traced.
