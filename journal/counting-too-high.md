# Totals that were too high under delay or loss

This follows [counting by value](counting-by-value.md).

## Problem

The goal is that every total is exact when nothing is lost or delayed, and never too high. On `ab839fe` two undisturbed histories of 220,000
were too low. Under delay or loss 121 of 42,086 were too high. The test allowed one in 200 for any reason, and skipped the client that keeps its
totals over a pause.

## Method

Long histories hide an excess behind their lost bytes, so the search used short ones: up to 120 announces, about 500,000 a minute on 8 cores. For each
high total it printed the requests before the point where the count passed the truth for good. The first 92,000 gave 194.

| client | too high | cause |
| --- | --- | --- |
| totals kept over a pause | 106 of 4,000 | A replayed first start looked like a reset. |
| Transmission 3, two kinds | 46 of 8,000 | A `stopped` was given to the wrong peer id's run. |
| KTorrent, three keys, one key a run, a rotating key | 26 of 16,000 | A key's first request crossed another. |
| two machines, two kinds | 13 of 8,000 | One machine's lost start, or a straggler, went to the other. |
| others | 3 | |

The earlier entry blamed "three runs crossing" and a conflict in the requirements. Most of it was neither, and was plain bugs.

## The two goals conflict

In each pair below the shard gets the same requests at the same times. The left history is undisturbed, so it must count exactly. A count is made
when its announce arrives, so the right one is then too high. `TestImitationsCannotBeToldApart` plays all six. Numbers are bytes uploaded.

| requests | undisturbed | disturbed |
| --- | --- | --- |
| key A `started`, 50; key B `started`, 80 | A restart under a new key: 130 | B is a second URL whose start was late: 80 |
| key A `started`, 50; key B `started`, `stopped` 60 | The same, and a short run: 110 | The key rotated at a pause, and the start overtook the stop: 60 |
| `started`, `stopped` 50, `started`, 80 | A stock pause: 130 | Totals are kept, the resume is lost and the first start replayed: 80 |
| the same, with downloads of 40 and 60 | The data was deleted and fetched again: 100 | The client reports its disk: 60 |
| id X `started`, 20; id Y `stopped` 50, `started`, 40 | Transmission's recheck: 90 | Y's own stop overtook its run: 70 |
| id Y `started`, `stopped` 50; id X `started`, 40 | Two short runs: 90 | X's recheck overtook its run: 50 |

Taking the lower total in the third row would lose a run at every pause of every stock client. So the undisturbed reading stands in all six.

The test finds these three kinds from the truth about each request (`torrent/imitations_test.go`). It allows the bytes of the imitated runs once
more for each, and nothing to a client that sends `seq`. Two limits remain. It recognizes a kind by its cause, and does not build the twin of each
whole history. And a long history's allowances add up, so they could hide another fault. The cap of one in 200 therefore stays too.

## What was fixed

| fault | rule now |
| --- | --- |
| An idle client moved, a replay came from its old port, and its next rise became a second machine's base. | The record keeps up to 16 ports that repeats have displaced, until the next rise. A peer that never moves stores nothing. |
| Transmission's `stopped` ended one run, and the stragglers of the run that it really ended counted again. | The client's other records hold back what lies below it for a grace. If more than one run is open, it counts the least that it can add to any. |
| That run's record had gone to the cold log, so the `stopped` counted from zero. | A Transmission record with bytes and no `stopped` stays in its swarm until its index is needed. |
| A replayed start reset a client that keeps its totals. | After one resume with the totals, only lower counters open a run. The same holds once a run has outgrown the start. |
| `downloaded` may dip by half, so another run's announce passed for this one's. | `left` decides. One that lacks more is held back, and one that lacks less leaves the old run's stragglers expected. |
| A key whose first request repeated another's values was not remembered, and its late start looked new. | It is remembered. |
| The stragglers of a client that had moved ruled out one client. | Two must overlap for a grace first. |

## What failed

- **A second client that inherits all the first one's stragglers.** Replayed starts make phantom clients, which then held back real bytes: 32 of 1,305 long
  undisturbed libtorrent histories went low. It now inherits only from a run that has stopped. Short histories showed none of this.
- **Never retiring a running Transmission record.** They filled the member's share of the swarm, and live records were taken over: 27 of 5,200 went wrong.
  Records with a second reading did the same. Both can now be evicted, without their endpoints.
- **Trusting an old key that repeats the current totals.** Its stragglers then counted in the new run. It only marks the run as shared.
- **Keeping those Transmission records** also let a replay make a second snatch, since only records from the cold log were known to be old.

Two options were reasoned through and not built. After any sign of disorder the counter could count only what exceeds every recent total. That
loses a run at each quick restart on a bad link, where most readings are not in doubt. Or a later announce that exposes an imitation could take the
excess from the following rises. That would correct many long histories, but would understate true claims to make up for a false one that was already judged.

## Results of the first round

Each campaign has 110,000 histories of up to 5,000 announces on each of four networks, from seeds not used before. The failures of the first three were fixed, and are in `TestRareHistories`.

| first seed | failures of 440,000 | what they were |
| --- | --- | --- |
| 9,000,000 | 2 | The second snatch, and an old key's second `stopped`. |
| 10,000,000 | 4 | Two high under disturbance. Two low with replays alone, where a replay made a key seem to rotate. |
| 11,000,000 | 3 | Two second snatches that `ab839fe` makes too, and one Transmission total past its allowance. |
| 12,000,000 | 2, fixed in `cb75098` | Seed 12030483 (three keys for each run) is low with replays alone. Seed 12091113 (a client that reports its disk) is high under loss, past any allowance. |

| network, from seed 12,000,000 | exact | low | high |
| --- | --- | --- | --- |
| perfect | 106,632 | 3,368, each in a history that the generator marks as ambiguous | 0 |
| copied and replayed | 106,549 | 3,451, all but one so marked | 0 |
| also delayed | 84,414 | 25,262 | 324, all imitations |
| also lost | 56,683 | 53,160 | 157, all but one imitations |

The client that used to be skipped has 299 of those 481. Without it about one disturbed history in 1,150 is too high, against one in 350 before.
Each campaign on new seeds has found two to four more failures, so the tail was not exhausted.

The price is more low totals under disturbance. In short histories the bytes lost under delays went from 0.97% to 1.11%, and with
losses from 2.78% to 2.92% (on different seeds). Two machines under one peer id lose the most.

Decoding, counting and encoding an idle seeder's announce took 277 ns before and 276 after, and a busy peer's 1,204 and 1,230 ns (medians of 8 runs in turn, on a loaded
machine). Their records are the same size.

## Second round: proof of disorder

On `cb75098`, 800,000 short disturbed histories from seed 13,000,000 had 7 totals too high beyond any allowance. That is too few to show their kinds.
So the search took histories of up to 80 announces, mostly of clients that announce every 20 s, on worse networks: 40% delayed, or 35% delayed and
20% lost. That gave 22 failures in the first minute. `TestRareHistoriesOnWorseNetworks` has those two networks.

The idea was one rule for all of them. An undisturbed history never shows disorder, such as a new announce that is lower with no start before it, or
that lacks more. A record with such proof may therefore take the lowest reading at no cost to exactness. Each row has the same 100,000 short histories on each network.

| rule | too high, of 200,000 | bytes lost: delays | losses | perfect |
| --- | --- | --- | --- | --- |
| `cb75098` | 150 | 1.14% | 2.88% | 0.16% |
| the first fixes below, and no such rule | 149 | 1.15% | 2.89% | not run |
| For a grace, a possible straggler opens no run and a download that adds up goes on. | 134 | 1.45% | 3.16% | 0.30% |
| For good, and neither higher counters nor a new key open a run either. | 115 | 1.81% | 3.54% | not run |
| **The first of those two rules, for all of a peer's first run and no other** | 122 | 1.28% | 3.01% | 0.18% |

**The general rule failed.** Even its strongest form left three quarters of the high totals, because an imitation looks undisturbed until after it is
counted. And most unexcused totals were no doubtful reading at all: two parts of the counter each counted the same bytes. The losing rules were not committed.

The narrow form stayed. Only a client that has never reset can be one that keeps its totals, so the proof matters in the first run alone, and needs one
bit and no time. On a perfect network it costs only two machines under one peer id, whose announces look like disorder. Its row includes the later fixes.

| kind | rule now |
| --- | --- |
| A download on the disk counted for two runs, before a start had shown the habit. | Runs whose `left` and `downloaded` add up alike share one mark for the download. A lower upload with a higher download shows the habit too. |
| A "new" key was a client's second, so the old key's bytes counted once for each. | An old key that could continue the new run counts only its `stopped`, by the smaller rise. The new key is then not trusted for a grace. |
| An old key counted a run that had stopped, or its late start opened one. | Neither does. |
| A first run's own late start, or a resume with totals, reset it. | Only lower counters confirm that start. A `started` with higher bytes from the same endpoint is a resume. |
| An idle second machine's repeats moved the endpoint, so a fork gave it the other's marks. | The record keeps the marks' endpoints while they are displaced. |
| A straggler agreed with a stale client, and joining the readings dropped the later marks. | The reading as one client goes on. |
| A Transmission record missed its cover in the cold log, or lost its key to another id's `stopped`. | It is covered when recalled, and known by its previous run's key. |
| A run outgrew the one before while it was held back, and the floor hid its stragglers. | The floor falls when a start expires. |

One wrong guess: raising the run's own mark for another run's download. The run's later announces then looked like a reset, and uploads went too high.
The shared mark is a field of its own, stored only while it is ahead.

## Results of the second round

These seeds were not used before, and both commits had the same ones.

| histories | commit | too high | beyond any allowance | bytes lost: delays | losses |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 of up to 120 announces, from seed 40,000,000 | `cb75098` | 655 | 4 | 1.13% | 2.88% |
| | `8ad8115` | 525 | 0 | 1.27% | 3.01% |
| 1,105,924 on the worse networks, from seed 41,000,000 | `cb75098` | 3,308 | 43 | 6.7% | 10.4% |
| | `8ad8115` | 2,226 | **3** | 7.5% | 10.9% |

The full campaign on `8ad8115` had 110,000 histories of up to 5,000 announces on each network, from seed 14,000,000. It ran once, in four parts, and **had no failure**.

| network | exact | low | high | bytes lost |
| --- | --- | --- | --- | --- |
| perfect | 106,448 | 3,552, all marked as ambiguous | 0 | 0.20% |
| copied and replayed | 106,383 | 3,617, all so marked | 0 | 0.20% |
| also delayed | 83,647 | 26,063 | 290, all imitations | 1.12% |
| also lost | 55,899 | 53,927 | 174, all imitations | 2.65% |

The tail is thinner and is still there. These seeds are too high on the worse networks with up to 80 announces, and are not fixed:

- Two machines under one peer id: 24340623, 33628644, 34924947, 41905930 and 42920782. In those that were read, held-back bytes were released with an excess in both readings.
- Totals kept over a pause: 34930807 and 41211348. In the first, a late `stopped` with zeros takes the place of the resume.

`BenchmarkAnnounce` on a follower took 4,305 ns before and 4,328 after (medians of 3 runs in turn, on a loaded machine), with 205 bytes of heap a peer in both.
