# Storage audits

From feature level 6 the advance pauses after a missed draw: see [paying the honest sooner](paying-the-honest-sooner.md).

An account announced `left=0` on 22 torrents with nothing listening, and got all its seeding time. The starting design was a daily draw at a random
moment, weighted by size times time, with each rise of the time paid by the share of the last 16 draws that passed.

## The rule

These options were judged by argument, and only the last was built.

| option | why not |
| --- | --- |
| Draw among the torrents that are listed at a random moment | A member seeds one real torrent nine tenths of the time and 10,000 fakes in the rest, and passes nine draws of ten. It also needs a walk over all peers. |
| Fire a draw when the member's time crosses a secret threshold | The threshold must follow the member's rate, and a cheat gains the factor by which it grows. |
| Weight by size times time | The figure is time. One large real torrent would verify any number of small fakes. The price of going by time is the opposite cheat, which the manual states. |
| A new piece in each try | A member with half of each torrent stays silent on the rest, and passes seven draws of eight. A new piece stops nobody who fetches the torrent between tries. |
| Pay only forward from a pass | The time before the first pass is lost, which is over 1% for months. |
| **A reservoir sample of the time as the ledger gets it, paid in arrears, with a bounded advance** | Kept. It is unbiased whatever the member does, needs no index of peers, and leaves announces alone. |

Its weakness is that the draw can fall on a torrent that an honest member has dropped. Skipping such draws would pay a cheat that rotates its fakes, so they lapse, and each
halves that member's period. The constants were chosen once and checked, and were not searched.

Simulated with the real shards and planner, 200 members each with four torrents, 30 days, on a fresh seed:
`go test ./internal/core/storage -run FollowsWhat -v -members 200 -seed 90210`.

| member | true | verified | unproven at the end |
| --- | --- | --- | --- |
| idle, or off two thirds of each day | 100% | 100% | 0 |
| saturated: 70% of tries answered | 100% | 99.99% | 0 |
| firewalled: 60% answered | 100% | 99.97% | 0 |
| deaf half of each day | 100% | 97.28% | 0 |
| keeps a torrent for a month, or for three days | 100% | 99.9%, 96.9% | 0 |
| holds nothing, sends junk, or never finishes a piece | 0% | 0% | 200 |
| holds half of each torrent | 50% | 60.4% | 6 |
| fakes only after each pass | 60.7% | 70.5% | 2 |

The last two are about six points above 16/15 of the truth. That is the advance, which is a few days and does not grow.

## Sessions, and not a new kind of task

I first meant to keep tries out of the torrent shards. But the member announces the piece as upload, which would be held, and would look like an excess in a closed audit.
As an ordinary assignment a try is paid for, excludes other audits, can invite, and moves with its swarm in a split. It yields no trial, so the scorer never sees silence.

That has two costs which I had not foreseen:

- A scored swarm keeps its buffer for 30 days, which at 50,000 draws a day over 5 million torrents would be over a gigabyte. A buffer that a storage audit opened, and that has seen no download, now goes at the horizon.
  The torrent shards then hold 3.5 kB a member, or 175 MB for 50,000 members, and the member shards' snapshots 210 bytes more.
- The piece counted as a claim of upload, so every idle member became due for closed and serving audits. The ledger now sets that piece aside.

## Real clients

Three witness machines, an interval of 3 s, eight torrents each. A saturated client has 24 leechers on two torrents with pieces of 2 MiB, a cap of 128 KiB/s, and no other seeder.

| client | first build, 10 minutes | with the hash carried over, 20 minutes |
| --- | --- | --- |
| the four, idle, and both kinds of super-seeding | 100% | 100% |
| firewalled libtorrent, aria2, rTorrent | 100% | 100% |
| firewalled Transmission | 100% | 87.6% |
| saturated libtorrent, aria2 | 0% | 100% |
| saturated Transmission, rTorrent | 0% | 86.2%, 42.9% |
| zeroed files, no client, or a seeder's endpoint | 0% | 0% |

- A saturated only seeder cannot send a piece within one try, and nobody can finish it. Since the piece stays the same, the witness now hands the state of SHA-1 to the next try.
  Transmission and rTorrent then failed no try, but a piece took them longer than this cluster's day of 144 s, so the advance ran out. That run misses the 95% that the test asks for, and fails. No run at a real interval was made.
- Transmission calls a machine once for each torrent. I take it that all audits together had used up its 24 pairs. A fixed port for each member and torrent might help, and was not tried.
- A super-seeding libtorrent got 0% at first. It offers a new piece only to a peer that has shown no interest for 10 s.

## Cost

With 400 members at an interval of 2 s, a node used 30.2 and 29.6 s of processor time without storage audits, and 31.4 and 27.2 s with about 1,200 tries, on cores that other work shared.
The worst pairing is 1.5 ms a try, so five tries a second take under 1% of one core. The budget holds the bytes to 0.25% of downloads, and an honest member needed 0.8 to 1.5 pieces a day.

Seven kills each of a node and a witness, and a split, in 130 s left 70 honest members at 99% or more and ten fake seeders at zero. None of 15,404 reads went backwards, and 488 draws replayed.

## The seeder that finishes a piece

A task leaves out the seeders that are under audit, but an audit can begin after that, and a serving audit reaches back to its member's last announce.
A tester ran twelve accounts that sent one block and stalled, beside one honest libtorrent. Three of its 13 closed audits then held 0.5 to 2 MB of their pieces, and counted as undisturbed. It stayed `good`.
To mark every audit beside a try would mark all those of a large swarm. So the witness's report marks only the audits of the seeders that sent it bytes, whenever it comes.
