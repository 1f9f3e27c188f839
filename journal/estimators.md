# Median, Huber or biweight

Three places need a centre from values that a ring distorts. Commit 0148b17 has a switch for each (`P.Base`, `P.Estimator` and
`P.Centre`), and the figures below are from it, on the tuning traces. Each cell is honest bytes left unpaid, then fake bytes paid, in percent.
`dense` is a trace from a throwaway generator: 400 members, with a ring of 60 in every release.

## The swarm's typical speed

"Moves" compares the flash crowd of `real-a-inflate` with that of `real-a-honest`, over 14 windows. The mean claim moves 4.4 times.

| centre | moves | `ring` | `dense` | honest suspect in `dense` | `real-a-inflate` |
| --- | --- | --- | --- | --- | --- |
| Median of claimed log rates | 2.25 times | 0.2 / 0.2 | 3.3 / 0.1 | 2.9% | 4.7 / 3.9 |
| Huber | 2.40 | 0.2 / 0.3 | 3.0 / 0.1 | 2.9% | 4.5 / 4.0 |
| Biweight, started from the books | 2.42 | 0.2 / 0.3 | 3.4 / 0.1 | 2.9% | 4.2 / 4.0 |
| **The books: bytes received over time spent sending** | 0.98 | 0.2 / 0.2 | 0.8 / 0.1 | 0.3% | 4.5 / 4.1 |

I expected the anchored biweight to win. It walks away from its anchor, because honest speeds are too spread out for the ring to fall
outside its reach. The anchor alone is better than anything started from it.

Converting that mean to a median needs the spread. Using the swarm's own let the ring back in, and moved the baseline to 0.80, so the conversion uses a
constant.

## A witness's rate while unchoked, over the claimed rate

This ratio has a spread of 0.56 to 0.93, which is tight enough.

| centre | `real-a-inflate` | `real-a-ring` | `ring` |
| --- | --- | --- | --- |
| Rates not used | 7.4 / 7.2 | 0.0 / 2.2 | 0.2 / 0.3 |
| Median | 3.7 / 4.2 | 0.0 / 1.6 | 0.2 / 0.4 |
| Huber | 3.9 / 4.8 | 0.0 / 2.4 | 0.2 / 0.4 |
| **Biweight, started on the honest side** | 4.5 / 4.1 | 0.0 / 1.4 | 0.2 / 0.2 |

The biweight pays the least fake credit in each, by little. Starting it from the plain median gave the same figures here. The shifted start stays because it is
what holds when the ring is the majority of those whom a witness timed.

## How often members attend swarms with a large gap

The three tied, within 0.1 points of bytes. Huber is used, since the samples are as small as three and it wastes the least of them.

## What each is worth in version 2

Pairs are honest bytes credited / fake bytes paid, in percent, on seed 7000 at feature level 2. Only `crowd-proxies` has audits.

| without | `real-c-inflate` | `ring` | `crowd-proxies` |
| --- | --- | --- | --- |
| nothing | 93.7/3.1 | 99.9/0.6 | 99.9/0.1 |
| balance | 96.2/6.9 | 97.6/5.1 | 86.7/0.0 |
| witness | 94.9/7.1 | 99.8/1.3 | 99.9/0.0 |
| uplink | 90.3/4.0 | 99.6/0.5 | 99.8/0.0 |
| steady multiples | 93.7/3.1 | 99.9/0.6 | 99.1/2.7 |
| swarm effect | 98.3/6.1 | 100/1.3 | 99.9/0.0 |
| baseline from downloads | 91.8/4.1 | 99.8/0.3 | 99.9/0.1 |
| biweight | 92.3/5.0 | 99.8/0.8 | 99.8/0.1 |
| all robust estimators | 90.3/5.8 | 99.8/0.8 | 99.8/0.0 |

Each other estimator moves these by at most 0.1.

Each row is a build of commit 55a4f9e with one function changed: a check's `Likelihood` returns `Even`,
`posterior.Solve` returns the priors, the audits' or attendance's evidence is zero, `applySwarmEffect` is skipped, or an estimator returns the mean or the standard deviation.

I expected all the robust estimators to matter. The baseline from the books and the biweight do, and only where members have no record. The median absolute deviation changes nothing,
because it is clamped and shrunk toward a constant in any swarm under a hundred, and neither does Huber's estimate of attendance. Both stay as cheap guards, with no measured gain.
The swarm effect is a trade: without it more honest members are paid in full, and twice the fake bytes.
