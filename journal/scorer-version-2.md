# The second scorer

Figures are from tuning runs on seed 1 of 1,000 members, and from the recordings, unless a line says otherwise. "Paid" is the share of honest
uploaders that got 95% of their bytes. [Evaluation](../docs/evaluation.md) has new seeds.

## What was kept

Version 1's model of blame met most of its targets, so version 2 keeps it: six levels, belief propagation between swarms, and [likeliest bytes first](credit.md).
Its faults were in what entered the books. The first run of the rewrite came within 0.2 points of version 1 on the recordings with `inflate`, which was the check that
splitting it into stages had lost nothing. The belief has the same fields, so a version 1 message that is still pending can be withdrawn by version 2.

## A hard limit beside the estimate

Version 1 solved each period afresh and never lowered a payment, so two members who were favoured in turn could be paid more than the budget together. Its tolerance for
bytes in flight was also up to 12% of a small torrent. Patching each leak would have proved nothing. So a swarm now has one sum of funds, which only backing raises and
every payment lowers, and the estimate merely shares it out. A property test feeds 400 swarms of arbitrary announces and reports, and compares the total with a bound
that is worked out from the claims alone. It found one more leak: the 2% of slack was also added to a witness's bytes from strangers.

The price is that a newcomer gets at most 1.02 × 1.1 times the download. On the trace with 26% of duplicate blocks, twenty newcomers get 4.5 MB of 5.28, where
version 1 paid 4.74. With 17% from one seeder, it gets 1,122 MB of 1,170 instead of 1,020.

## Hidden downloads

A fall in `left` with `downloaded=0` used to back credit, and 13 puppets minted 5,200 GiB with it. I considered letting it back credit once the downloader has proved
possession. But a cheat can make its own torrent and so hold its data, and would then mint without moving a byte. So it only excuses. Honest seeders pay for that:

| honest bytes credited | version 1 | version 2 |
| --- | --- | --- |
| the recordings in which 30% hide their downloads | 100% | 75 to 80% |
| `hard`, in which 10% do | 99.96% | 98% |

Two regression tests expected the old figures, and were replaced.

## How far to trust `left`

| rule for `downloaded` | `real-a-ring`, `real-c-ring`: honest bytes | magnet link |
| --- | --- | --- |
| Limited by the fall in `left` (version 1) | 100%, 99.1% | 18 kB of 1 GB |
| Limited only by what the member lacked (commit 4b91b4b) | 97.4%, 94.0% | all |
| **The first if `left` began at the torrent's size, and otherwise the second** | 100%, 100% | all |

I expected the second to be enough, since the total is one copy either way. But a ring that books its lies uses up that copy in the first minutes, among its own false claims,
and its real download then backs nobody.

## Honest members who were short

With no cheat about, 1% of members got under 95%. I looked for crashes, and found none: their swarms balanced to 0.2% overall. Each period's estimate errs, the error
returns with the other sign in a later period, and the surplus was out of reach of the gap.

| change | `ordinary` | `vanishing` | `hard` | `ring` | `ring`: fake bytes |
| --- | --- | --- | --- | --- | --- |
| none (commit 4b91b4b) | 99.0% | 89.8% | 60.8% | 96.2% | 0.81% |
| a surplus covers a gap within 12 periods | 99.7% | 89.6% | 61.5% | 96.1% | 0.82% |
| and unused slack covers later gaps | 99.7% | 91.1% | 63.5% | 96.1% | 0.80% |
| and the smallest claims go first | | 93.8% | 72.8% | 97.0% | 0.83% |
| and known members share an excused gap | | 95.7% | 77.6% | 97.1% | 0.83% |

Likeliest-first had put each shortfall on the members of whom least is known, and they have no allowance. Sharing gaps of up to 60% instead of 25% gained two points
in `hard` and none in `vanishing`, and is more for a cheat with a record to take. Those still short in `vanishing` sent more than a tenth of their bytes to leechers that never reported.

With audits, 0.04% of honest claims scored past 0.999, and none without. The cause was mine: a witness's bytes went to the member's open claim even when the audit began after it,
so the next claim had no backing. They now wait for the later claim, which left 6 such claims in one run where there had been over 30.

## Downloads by accounts without data

A possession audit fails for honest reasons too, so one failure cannot void a swarm's free downloads. The sample therefore speaks only for downloaders that have never sent a witness a
good piece and have no record. Such a ring kept 98% of its claims without audits, and 2 to 4% with them. Honest members of its swarms lose about one point, because some of them
are also unknown. Friends who refuse all strangers fail every audit, and 8 of 40 turned suspect until a good record made their failure an excuse.

I had not expected charged downloads to matter. But RatioMaster.NET also pretends to download, so its users proved each other's claims in idle swarms, and kept 45%. Voiding a known
faker's downloads cut that to 0.3%, and the honest members paid from 99.7% to 92.9%. Letting those downloads pay claims that are believed on other grounds, without being evidence for any, gave 0.4% and 99.8%.
New seeds then paid 7%. I guessed that pairs of them earned each other a record, and doubting every account that refuses audits changed nothing. The cause was the last bar, which falls when a gap dwarfs
the downloads, because the budget is then small. Here the budget was not. With those downloads counted, three further seeds paid 0.4%.

## Proxies

Ratio Ghost is honest in small swarms, so the books trust it. Audits that show one multiple again and again are now evidence for credit too. They are kept out of the bounded witness
evidence, which could not outweigh that trust. A pass counts for nothing, and neither do bytes that went to a witness, or a suspect's hourly audits would soon clear it.

A known tripler was still paid 38% of its claims in any large swarm, the top of its level, because balanced books seemed to leave that over. Taking the books' noise off first cut the fake bytes
of late proxies from 4.1% to 2.5%. What proxies still get is paid in their first large swarm, before any audit.

## A feigned excuse

I first let an excused gap accuse nobody, so that silent leechers would make nobody suspect. An independent attack then gave a faker a puppet that hides its download in each release, and it kept 86 to 100%.
With audits, in `fakers-excused`:

| change | fake bytes paid | `vanishing`: paid |
| --- | --- | --- |
| none | 90% | 97.7% |
| members that never sent a good piece get only what the others leave | 76% | 97.7% |
| and the gap counts against them as if it had no excuse | 69% | 97.7% |
| and a refused serving audit doubles the odds of a faker | 67% | 97.7% |

The last also took `gleaners` from 84% to 59%. Without audits the first cost `hard` 4.6 points of members and gained nothing, so it applies only where audits know most senders.
The rest is the swarm's slack: one copy in a release of fifty is 2%, and less than the timing error, so no books show it. Denying the slack to all who refuse witnesses would stop it, and would
make members with a blocklist bear every swarm's honest excess alone. I did not build that.

## What failed

The recorded phantoms are absent from the reports of witnesses that met 526 of the 527 honest uploaders, so I weighed an absence by how few others were missed. Their pay stayed at 48 to 52%.
Absence must stay bounded, since blocklists look the same. The model then still prefers a few slightly inflated large claims to ten independent fakers. It would take a hypothesis about the
absent as a group, and that would blame members with a blocklist for every ring's gap.
