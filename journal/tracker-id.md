# Counting by the tracker id

This follows [totals that were too high](counting-too-high.md) and [tiers](counting-tiers.md). Their proofs that two histories cannot be told apart assume equal requests.
libtorrent, Transmission, rTorrent and aria2 echo a reply's `tracker id`, so a reply can make the next request differ.

## Options

| option | outcome |
| --- | --- |
| One chain of ids counts, and a run opens when its offer comes back | Only modelled, by an earlier tester. It lost 2.5 to 4.7% of the bytes with two URLs, and half with two machines. |
| The id as one more sign for the counter | Built in one pass and not tuned, in the commit "Try the tracker id as one more sign for the counter". It lost. |
| **Running totals in the id** | Kept. |

The id holds the answered counters and the totals over all runs. An announce and the id that it echoes give a lower bound of those totals, whatever was lost
between them, and only a rise of the highest bound counts. So order, copies and the grace do not matter, each URL may have its own line, and the ids carry runs across a restore.
The counter still reads everything. It decides for an announce without an id, less what the lines have counted ahead of it, which is also how a peer is handed over at the switch of level.

These are the same 11,500 histories of up to 100 announces on each network, from seed 200,000,000, as "too high, bytes lost". The running totals were mended further afterwards.

| network | no echo | one more sign | running totals |
| --- | --- | --- | --- |
| perfect | 0, 0.20% | 1, 0.16% | 0, 0.15% |
| copied and replayed | 0, 0.19% | 9, 0.15% | 0, 0.14% |
| also delayed | 6, 1.18% | 348, 0.99% | 5, 0.91% |
| also lost | 7, 2.94% | 291, 2.63% | 8, 2.38% |
| Transmission with two URLs, a fifth of requests or replies lost | 109 of 1,000, on other seeds | 142 of 2,300 | 1 of 2,300 |

## What failed

Each of these counted too much, and each lifted a line above what it knew itself.

- **Trusting the counter after any start with zeros.** It is right when a start overtakes a `stopped`, and wrong for Transmission's second tier: 59 of 500 too high.
- **One last announce for all of Transmission's tiers,** with a bit in the id for later ones: 28 of 1,000 undisturbed histories. There is now one for each URL.
- **Counting a backup URL's announce from that last one at once.** A straggler then passed for the next run. The counter has to agree, or the reply offers it.
- **Lifting a line after 120 s,** the longest that a client waits. A slower reply that was still read counted a run twice. The wait is now the grace too.
- **Lifting the lines of two machines:** see [their entry](bugs/K05-K15-two-machines.md).

One wrong guess was that a name could have 32 bits. A record's last byte before its trailer must have its top bit clear.

## The campaign

It had 100,000 histories of up to 150 announces on each network. The clients that never echo ran from seed 300,000,000.
With those seeds the echoing ones had 18 failures, of which several were [one bug](bugs/a-late-stopped-is-offered-again.md). After its fix they ran once more, from seed 320,000,000.

| network | no echo: low, high, lost | failures | echo: low, high, lost | failures |
| --- | --- | --- | --- | --- |
| perfect | 1,381, 0, 0.18% | 0 | 893, 0, 0.14% | 0 |
| copied and replayed | 1,378, 0, 0.18% | 1 low | 906, 0, 0.13% | 2 low |
| also delayed | 9,576, 53, 1.16% | 1 high | 10,719, 30, 0.88% | 3 high |
| also lost | 25,828, 71, 2.83% | 4 high | 25,465, 35, 2.31% | 4 high |

**Neither campaign passed.** A failure is a total that is high beyond its allowance, or low in an orderly history that is not marked as ambiguous. Of the 893 low on a perfect network, 866 are two machines under one peer id.
With delays, more histories are low with ids than without, though fewer bytes are lost.

- Without ids: 300056739 is low, and 300020585, 300024764, 300027437 and 300031142 are high. All but 300024764 have Transmission's peer id.
- With ids: 320058340 and 320091069 are low. 320010674, 320075588 and 320096627 are high with delays, and 320022332, 320028429, 320089008 and 320096545 with losses. Six of those seven announce every 20 s. They were not read.

### After the fixes for failovers

[Those fixes](bugs/failover-loses-a-run.md) changed both ways of counting, so both ran again on the final code, from seed 340,000,000. **Neither passed.**

| network | no echo: low, high, lost | failures | echo: low, high, lost | failures |
| --- | --- | --- | --- | --- |
| perfect | 1,362, 0, 0.19% | 0 | 924, 0, 0.16% | 0 |
| copied and replayed | 1,343, 0, 0.18% | 0 | 914, 0, 0.15% | 0 |
| also delayed | 9,358, 50, 1.11% | 1 high | 10,633, 29, 0.92% | 3 high |
| also lost | 25,708, 62, 2.88% | 1 high | 25,292, 42, 2.32% | 4 high |

Without ids the seeds are 340027611 and 340098193. With ids they are 340001301, 340024747 and 340092013 under delays, and 340001673, 340024747, 340028626 and 340060039 under losses.
All of those with ids announce every 20 s.

The 25 habits of Transmission's tiers had 10,000 histories each, with ids, and 22 failures. Seven are high, with two URLs and a fifth of requests or replies lost.
Fifteen are low: nine failovers under one name, five edits back, and one with a single URL in trouble. [All 31 failures](campaign-failures.md) are sorted by cause.

## Cost

A reply grows by about 40 to 70 bytes, and so does the next request. A logged announce grows by about 25 to 45. In `BenchmarkAnnounce`, whose clients do not echo, a peer takes 235 bytes of heap against 226.
A follower took 5.5 µs against 4.5, in one run each on a loaded machine and with other changes between. Each announce of Transmission also rewrites the other records of its launch.
