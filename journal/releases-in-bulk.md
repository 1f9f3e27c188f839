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

A release may be too large for one command, and its node may die. Each member shard counts the pages that it has paid, under the id in the preview's `seen`, and a command counts only if its page is the next. So any attempt on any node carries on, and two at once pay nothing twice.

## Paying only what was shown

At first a preview wrote nothing, and its `seen` carried only a total. So a member that qualified after the preview was paid from that total, and as much of the others' bytes was left.

| option | result |
| --- | --- |
| Refuse a release whose rows differ from the preview's | On a large site somebody's holds change every few seconds. |
| Keep the time at which each member's standing or ban last changed | It misses the swarms' side: a proof that comes after the preview frees bytes too. |
| Keep the preview in the memory of its node | The release may come to another node, or after a restart. |
| **The member shards keep the preview's rows** | Chosen. A row is a member, a torrent, bytes and worth, in about 32 bytes. The release checks each anew, and pays at most that. |

I had feared a write of 400,000 rows. That is 13 MB over all shards, in commands of 128 KiB that decode nothing. A shard keeps 16 MiB for a day.

In one run of 50 s on three real nodes, 150 members announced while three clients made 62 releases and nodes were killed six times. The receipts added up to the members' credit exactly, no member got more than it had been shown, and the replay was identical.

## Free downloads

Those who invent free downloads are in good standing, so a release by standing would pay them. A verdict says whether its hold rests on such a download. That is not enough, because an accomplice can report its download after the verdict, and a proof can come after it. So the release asks each torrent's swarm.

The first rule left out all of a member's bytes on a torrent if any verdict named a free download, or if unproved ones could pay a tenth of a period's held bytes. Now the swarm names an amount: for each period, the smaller of the member's held bytes and the unproved free bytes that can back that period. The verdicts decide only where the swarm has forgotten the period, or has never followed its downloads.

Simulated communities of 250 members ran for 96 intervals with seed 1, and then had one release with the default choice. Amounts are in MB, of members in good standing. The first rule's column has both kinds of member.

| community | honest held | cheats' held | first rule paid | now paid to honest | to cheats | of that, invented |
| --- | --- | --- | --- | --- | --- | --- |
| stalled | 9,920 | | 7,133 | 9,920 | | |
| hard | 34,718 | | 4,526 | 4,526 | | |
| outage | 1,532 | | 1,532 | 1,532 | | |
| ring-freeleech | 41,035 | 0 | 3 | 31,764 | 0 | 0 |
| freeleech-site | 39,575 | | 519 | 755 | | |
| spoofers-known | 704 | 4,999 | 38 | 37 | 0 | 0 |
| spoofers-known-3 | 16,455 | 38,309 | 0 | 5,848 | 0 | 0 |
| ring-known | 209 | 35,680 | 2 | 0 | 1 | 1 |
| ring-known-paired | 1,023 | 12,652 | 26 | 24 | 51 | 1 |
| ring-known-split | 4,778 | 1,215 | 0 | 906 | 0 | 0 |
| ring-known-hasty | 8 | 34,914 | 0 | 0 | 61 | 0 |
| surge-spoofed | 708 | 18,790 | 3 | 3 | 0 | 0 |
| minters-free | 0 | 340,697 | 0 | 0 | 0 | 0 |
| ring-one-copy | 0 | 4,797 | 2,780 | 0 | 2,591 | all |
| minters-quiet | 9 | 5,907 | 2,118 | 9 | 2,108 | not measured |
| minters-known | 0 | 79,189 | 1,949 | 0 | 1,948 | not measured |

"Invented" is what takes a cheat's credit past its true upload. `ring-one-copy` holds the data and proves its downloads, so no rule about unproved ones can stop it. The minters' puppets hide their downloads, which make no lots. My first version left out only the holds that name such a download, and paid `minters-known` 10,321 MB. So one such hold still speaks for its torrent. An earlier table here said that honest members got 7% at most. That counted the bytes of suspects too, whom the default choice leaves out: in `stalled` they have 97 GB.

These rules were tried on the same states, before that correction. Each cell is MB paid to honest members, and to cheats.

| what is left out | freeleech-site | ring-freeleech | ring-known-paired | ring-known | surge-spoofed |
| --- | --- | --- | --- | --- | --- |
| The period's own unproved lots, and the fresh ones | 934, 0 | 31,764, 0 | 24, 375 | 0, 13 | 3, 0 |
| **Those, and the swarm's spare lots** | 934, 0 | 31,764, 0 | 24, 51 | 0, 13 | 3, 0 |
| Twice the first | 934, 0 | 27,685, 0 | 24, 1 | 0, 13 | 3, 0 |
| The member's share of the first, by held bytes | 10,505, 0 | 36,669, 0 | 24, 375 | 0, 13 | 3, 0 |
| Only the downloads of members that habitually miss, or have never sent a piece | 18,765, 0 | 36,743, 0 | 24, 1,851 | 0, 39 | 480, 0 |
| The same, and so for the member's own download | 18,930, 0 | 41,035, 0 | 24, 1,851 | 108, 1,389 | 480, 1,885 |

The share by held bytes looks good here, but is no bound: a cheat beside an honest member's large hold would be paid most of its invention. In `ring-known-split` it paid cheats 65 MB. So a freeleech site still gets little, and rightly. Its held bytes do rest on unproved downloads, and 97% of those were made by members with no miss, whose proof was not yet overdue.

## What it costs

These figures are from before previews were kept, and have not been taken again. Three nodes shared three cores of a shared machine. There were 400,000 members with one hold each, and one more hold on each of 200,000 torrents for one of them. Each figure is one run.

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
