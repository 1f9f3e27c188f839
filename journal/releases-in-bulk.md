# Releasing held bytes in bulk

## The problem

After an outage or a stalled swarm, hundreds of honest members have bytes held. The only remedy was a pardon, one member at a time, which also wipes that member's evidence.

## What a release does to the ledger

| option | result |
| --- | --- |
| A pardon for each member | It clears the evidence against a cheat that is not yet suspect. |
| A correction for the same amount | The bytes stay held, so a late download pays them again. |
| **The holds depart with the fate `released`** | Chosen. They are paid at their own multipliers and stay unbacked in the evidence. Whatever backs them later pays nothing. |

An excuse that arrives later for released bytes is set aside. Otherwise the allowance would spend it on the member's other torrents, which pays twice in effect.

## Paying once

A release may be too large for one command, and its node may die. Each member shard keeps a cursor for it, under the id in the preview's `seen`, and a command counts only if it begins where that cursor stands. So any attempt on any node carries on, and two at once pay nothing twice. The shards are paid in turn, each bounded by what is left of the preview's total.

Storing the preview's rows would have fixed exactly who is paid, but makes a preview a write of up to 400,000 rows. So a member that enters the chosen standing between preview and release is paid although it was not shown, and as much of the others' bytes is then `left_for_later`. Refusing such a release was rejected, since on a large site somebody's standing changes every few minutes.

## Free downloads

Those who invent free downloads are in good standing, so a release by standing would pay them. A verdict says whether its hold rests on such a download. That was not enough, because an accomplice can report its download after the verdict. So the release also asks each torrent's swarm whose claims rest on unproved copies today. A swarm forgets those after 30 days.

Simulated communities of 250 members ran for 96 intervals with seed 1, and then had one release with the default choice. Amounts are in MB. The two checks were not measured apart.

| community | honest members' held, before | after | cheats' held, in good standing | paid of that |
| --- | --- | --- | --- | --- |
| spoofers-known | 671 | 636 | 4,767 | 0 |
| ring-known | 199 | 199 | 32,463 | 1 |
| ring-known-paired | 976 | 952 | 11,482 | 1 |
| ring-known-split | 4,556 | 4,556 | 15 | 0 |
| ring-known-hasty | 8 | 8 | 33,117 | 0 |
| surge-spoofed | 675 | 672 | 17,920 | 0 |
| freeleech-site | 37,742 | 37,247 | | |
| stalled | 102,230 | 95,427 | | |

The exclusion is safe and blunt: in these communities a release pays honest members 7% of their held bytes at most. With fakers and a ring on every torrent, it paid them all of their 28,512 MB, and the cheats nothing.

## What it costs

Three nodes shared three cores of a shared machine. There were 400,000 members with one hold each, and one more hold on each of 200,000 torrents for one of them. Each figure is one run.

| request | API | command | console |
| --- | --- | --- | --- |
| List by held bytes | 31 ms | 88 ms | 34 ms |
| List by unproven seeding | 84 ms | 168 ms | 98 ms |
| Preview of 399,999 members | | 3.4 s | |
| Preview of the large member | | 3.9 s | |
| Release of 399,999 members, with the serving node killed midway | | 25 s | |
| The same request again | | 61 ms | |
| Release of the large member | | 10 s | |

Both releases paid exactly their previews. While the nodes were behind with judging 1.2 million announces, the lists took up to 8.5 s and the preview 53 s. Half of a preview's time goes into decoding the swarms' states.

The worst gap was the effect on announces, whose p99 rose from 7 to 32 ms during a release. I had counted on `yield.Spacer`, but it sees only the node that serves the request, and every replica applies the command. Steps now take 64 members where they took 250, and each is followed by a rest as long as itself.

| release of 80,000 members, one run each | announces' median, before and during | p99, before and during |
| --- | --- | --- |
| 250 members a step, no rest | 3.6 and 6.3 ms | 14 and 29 ms |
| 64 members a step, with rests | 3.7 and 4.1 ms | 26 and 29 ms |

The p99 figures are mostly the machine's noise. The first table's are from before this change. After it, and with other changes that made the nodes quicker, the release of 399,999 members took 61 s with no node killed. Announces' median was 2.1 ms before, 2.2 during and 2.3 after, and their p99 was 17, 22 and 5 ms. The preview then took 4.1 s through the API and the command, and 8.6 s in the one run through the console, which makes the same call.
