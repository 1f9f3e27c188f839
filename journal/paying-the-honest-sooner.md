# Paying the honest sooner

Two groups of honest members lost credit. The allowance is a tenth of backed bytes, so a small seeder had none when its one leecher crashed or hid: in `hard`, 81% of uploaders had 95% of their bytes within two days. And a suspect lost even the downloads that nobody else claimed.

## The floor

A first good piece adds 2 GiB to what the allowance has earned, once for life. It is withheld after a bad piece, while the member owes proofs of free downloads, and if the operator has set the allowance's percentage to 0, so that a site that had turned the allowance off keeps it off.

| the floor pays | result |
|---|---|
| any excused byte | A member with a good record is believed even where nobody downloads, so it could take the floor with no accomplice. The test of a leecher that goes on in silence was paid 16 to 17%, against its limit of 7%. |
| only what the downloads and excuses reach | That test passes, and `hard` reaches 95.7%. But a ghost that freezes `left` gives no excuse, and the test of ghosts' seeders fell to 99.74% in one draw. |
| **that, and what leechers that still announce lack** | Kept. |

Findings therefore name the excused bytes that no known leecher can have taken. The tenth still pays those, as before.

## Sure bytes

If every other claim is true, a member has sent its claim less the gap. The first design drew that from the swarm's downloads, like any payment. But the limit of 10 GiB in 30 days belongs to the member, and its swarms are scored side by side. A limit in the prior could be spent once in each swarm, and bytes that the judge withdrew could never be backed later.

So sure bytes are advanced, from a second allowance that has earned exactly those. The limit is then exact, later backing refunds it, and the downloads stay in the swarm for a rival that reports late. They are not paid in storms, or from free downloads that have a cap of their own.

## Results

All have audits and paired seeds. The floor and the sure bytes were measured only together. The floor cannot pay a likely cheat and `hard` has no suspect, so we take the first two rows for the floor's and the others for the sure bytes'.

| | 400 members, two tuning seeds: level 5 | level 6 | 1,000 members, new seeds: level 5, the first | level 6, both |
|---|---|---|---|---|
| `hard`: uploaders paid 95% in two days | 81.1 | 95.7 | 84.1 | 95.8, 94.4 |
| `vanishing`: the same | 96.3 | 99.6 | not run | 100.0 |
| `framed`: victims' bytes to members | 94.4 | 98.7 | 89.5 | 99.6, 93.6 |
| `outside-peers`: the same | 96.4 | 99.9 | not run | 99.8, 99.6 |

The second new seed misses the target of 95 twice, and those runs were not traced. A larger floor is the obvious remedy for `hard`, and each GiB of it is a gift to every account with a puppet.

Proxies gain. In a sweep of one seed with 400 members, `triplers` were paid 1.8% of their fake bytes instead of 0.0, `crowd-proxies` 5.6 instead of 4.2, and `proxies-hasty` 15.7 instead of 10.3. Which of the two changes pays them is not known. The next thing to try is to withhold the floor once an audit has shown an excess.
`sweepers` and `minters-known` are the cheats that the changes invite. They are scenarios now, and were not measured under the final rules.

## Smaller fixes

**A member's own second client.** Its upload opened a gap, and three torrents made it suspect. Explaining a second copy would have missed the uploader who fetches its own release, and would have left the belief harmed, so that any later 256 KiB made it suspect. The bytes now stay out of the balance, if two of the member's clients overlapped in time. Its own duplicate blocks at first left 2 MiB in the balance, which harmed the belief just as much.

**Padding** is taken off each downloader's fall in `left` once for each start. A client that downloads the pad files reports them, and is unaffected.

**Short peer lists** get both canaries on top. libtorrent 2.0.8, Transmission 3.00, aria2 1.36.0 and rTorrent 0.9.8 asked for one peer through a proxy, took three, downloaded, and called the canaries.

**The advance of verified seeding time.** This is the share that is verified after ten days, with two torrents each. The bound for half of each torrent is 53.3%.

| advance | half of each torrent, 300 members | idle, after two days | always saturated | deaf half of each day | keeps a torrent for three days |
|---|---|---|---|---|---|
| at the recent rate of passes, as at level 5 | 69.4 | 100 | 99.9 | 97.0 | 95.7 |
| none until four draws have ended, then (passes + 1)/(draws + 2) | 67.3 | 100 | 99.9 | 96.5 | 95.3 |
| times the rate again, with missed open draws as failures | 62.6 | 100 | 99.8 | 95.5 | 95.6 |
| times that rate twice more | 60.0 | 100 | 99.8 | 94.7 | 95.5 |
| **none while a missed draw is open, or after one that did not pass** | 56.4 | 100 | 99.6 | 93.2 | 95.0 |
| none at all | 54.9 | 83.0 | 97.1 | 89.4 | 90.3 |

We had guessed that the first few draws were the cause. But a pass ends at once and a failure takes days, so the rate is always too high. What honest members lose by the kept rule is a delay, since a later pass earns the whole stake.
Even with no advance the bound is missed, because a pass stands for its torrent's other draws of a day. Firewalled clients need that, so the known issue stays, at 57% instead of 68%.

## Tests that depend on one draw

Audits follow held bytes, so each of these changes draws the simulated communities anew. The two seeds of the known bug about a ring's newcomer stopped showing it. Of seeds 22 to 75, seed 52 pays 8.3% and seed 32 pays 20.07%; the test has gained the first.

Two more checks failed on a new draw. With the rules above, 16 of 24 liars in a flaky community were convicted or referred, against a limit of 70%; without them 18 of 23, without the floor alone 20 of 24, and without sparing regulars 19 of 24. That check now pools three seeds and asks for 75%, and gives 56 of 71.
The mean pay of `fakers-excused-known` over ten seeds went from 91.8 to 96.1%, past its bound of 95, with single seeds from 59 to 100%. Twenty seeds give 96.6%, so it is probably no chance, and that limit is now [a known bug](excused-fakers.md). The cause is not traced. Our guess is that the floor leaves fewer honest bytes held, so that witnesses know fewer of the senders beside whom a faker is paid last.
