# Light peers that share a plan, and what running them showed

## Problem

The simulator moves no bytes, so it cannot show that witnesses, sockets and timing work. We needed 60,000 real peers on machines of
one core, with a known truth.

## Options

| choice | options | why |
| --- | --- | --- |
| The peer | anacrolix/torrent for all, or the witness's downloader with a small uploader | The full client announces at most once a minute, and cannot be made to cheat on the wire. The light one played 9,400 peers at 100 MB/s in one process, on about one core on average. It shares its faults with the witness, so some members use anacrolix as their engine, and Debian's clients have tests of their own. |
| Coordination | A coordinator, or a plan that each machine derives from the seed | A coordinator is one more thing to fail at 1,000 machines. The price is that nothing can react to another machine: a booking ring's members each book their own invented bytes, which gives the same sum. |
| Content | Files, a stream cipher, or slices of one pad of noise | Slices cost nothing to serve, and a machine hashes only the torrents that it plays. |

## Against the simulator

The first comparison was with the simulator's `ring` scenario, and it disagreed widely: 48 of 48 convicted after 23 intervals, against
79% after 76. The recipes differed, in the share of releases raided and in the witnesses' budget, so it said nothing of the model. We
added the scenario `real-bytes` with the same recipe. At commit 74931b7 both convicted the whole ring and nobody else, after 18
intervals with real bytes and 22 simulated. Honest credit differed: 98.3% against 99.7%.

The books of the real run were exact, so no bytes were lost. Giving simulated peers the light peers' 4 connections in place of 30
moved the simulator to 99.5% and 20 intervals, which explains a sixth of the gap. We did not find the rest. The light peers' upload
turns last a whole interval, which may make fast members stand out more. We left the model alone, since it is fitted to recordings of
real libtorrent swarms and the light peers are not. After the scorer learned to release held bytes sooner, the figures were 99.2% and 99.7%.

## On the way to full size

- On 50 machines, with 357 storm peers on each core announcing every second, the peers' machines saturated: p99 was 5 s at the client
  while 98% took under 10 ms at the node. Each seeder was also dialling four leechers at every impatient announce. Now it does so
  once an interval.
- With 143 on each core, p99 was 135 ms, about our own first pause after a refused connection to the dead node. So peers now try every
  node before they pause. That was right for one dead node and wrong for overload, where it triples the attempts.
- Those rehearsals reached at most 15,000 storm peers over 42 tunnels, and we assumed that 20,000 connections a second over 947 would
  pass on three nodes. At commit 16c70cb it collapsed at about 16,000, with a p99 of 88 s, and stayed down until the peers left.
  [The saturated network](saturated-network.md) has what we found.

## The storm's last leechers

The next rehearsal played the whole recipe on 40 machines of 2 cores, against nine nodes. The tracker held, but one peer machine fell silent
for the last four minutes and gave up 2,932 announces. Two of those had been counted, so two totals were above the record. We first took its
neighbours' 2,400 repeated SYNs a second to be aimed at the witnesses. They were aimed at four ports of that machine: the storm's last four leechers.

A seeder is given only leechers, so all 60,000 were given those four, and dialled them. Cut off, the four could neither finish nor announce,
and a silent peer stays listed for 11 minutes. The tracker was directing a flood at its slowest members.

| option | verdict |
| --- | --- |
| Have the light peers dial less | It would hide the fault. Any seeder dials the leechers that it is given, which is how an unconnectable one uploads. |
| Count each leecher's showings | Exact, but it is new replicated state on the hottest path. |
| **Shorten a seeder's list by the ratio of leechers to seeders** | Chosen. No state, and nothing changes in a swarm of up to 1,000 seeders. An audited member keeps its whole list. |

In the run on 1,000 machines all 65,984 downloads finished, and no announce was given up.

## Why honest credit was 93%

We suspected the collapse: lost announces, or outages in the books. But the rehearsal, with no collapse, had 95.9%, and `compare` now shows that the
rest is held and none forfeited. In a third of the honest members, 778 of 19,967 held anything, and 40 had 46% of it. Members who fell short only in releases had
58% of the held bytes, and those who did only in the storm 26%. The largest holders that we read had uploaded 10 to 40 MB to one raided release, as their first act.

We also thought that the ring's conviction releases those bytes. It does not do so at once: in a longer run on one machine, with 99 of 100 convicted, credit stood at 89.6%
from 24 to 48 intervals after the end, and was 98.9% at 96. A chapter is looked at again at growing intervals, so a conviction seems to wait for the next look. Bringing that forward
would pay sooner, but would change recorded results, so it is left for a new version of the scorer. The recipe is also the scorer's [known worst case](credit.md#not-solved),
since a member takes part in 0.1 releases on average and so has no record.

## What the second full run taught

- Copying the program to 1,000 machines took two minutes, and the start time had been fixed before. The peers began 17 s late, against torrents that were still being
  registered. Together with a node that a quarter of the machines could not reach, that spoiled the first five minutes' latency. Copy first, then name the time.
- Percentiles over a run said "p99 20 s" of both a collapse and a recovery. The timeline is what tells them apart.
- A peer whose node refuses connections goes to the next in the list, so that one takes a double share. Clients that shuffle a name's addresses would spread it.
