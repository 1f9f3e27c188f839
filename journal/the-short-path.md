# The short path of an announce

The short path has since been [widened](an-aged-shard.md) to resumed and unmeasured clients.

## The problem

Applying an announce cost 32 µs over three replicas, and an idle seeder's cost nearly as much as a busy one's. One torrent of 200,000 peers was bound to its shard's core at 20,000 announces a second.
The package's benchmarks hid the cause, since their clients echoed no tracker id. `BenchmarkTraffic` now has clients that do, and applies one log to a leader and a follower.

Its profile had no large item. Decoding and encoding the account took 17%, proving 17%, recording 17%, pricing and decoding the announce 5% each, and cache misses most of the rest.
An account of 45 bytes became a structure of 3.5 kB, which was cleared twice and in parts copied several times. A visitor of its multipliers also moved every local account to the heap, and a storm decoded it once more for each announce.

## Options

| option | verdict |
| --- | --- |
| A record keeps a digest of its last announce, and an equal one is only heard | The earlier prototype. It needs a feature level, 8 bytes a peer and a rule for receipts, and serves only idle seeders. |
| Remember outside the state that the last announce changed nothing but times | Not built. It would cover every client program, but it has to trust a digest of the echo. A forged collision would make replicas differ. |
| A faster general coder alone | Built, and it is not enough: see the table below. Go inlines no function that has both a fast path and a call. |
| Profile-guided builds | Rejected [before](plain-ceiling.md), since every first build would compile the standard library again. |
| **Recognize the usual history in the account's bytes, and write the next bytes directly** | Chosen |

The counter's rules reduce to almost nothing for a measured client whose facts are one chain of tracker ids. The total is the counter, the newest settled fact implies all older ones, and nothing is pending.
That holds whether the counters rose or not, so one path serves idle and busy peers. It holds for Transmission too, until its first pause or second URL.

`proof.Chain` reads that shape and declines any other. `account.Usual` adds the conditions of pricing, and recording is shared with the long way. State and reply are the same to the byte, so **no feature level is needed**, and replicas need not agree on the path.
The price is a second reader and writer of one shape of the record, and a second reader of the announce. Seeded tests hold them to the first, also on bytes with flipped bits, which is how a misplaced operator in the reader was found.
Nine conditions of the short path were removed in turn, and `TestTheShortPathEqualsTheLongWay` missed three. It now catches two of those. The last, that the echo is no older than the record's last announce, has not been seen to change a result.

## What each change gained

`proof`'s `BenchmarkAnnounce` goes from stored bytes to stored bytes and a receipt. These are single runs on a shared Xeon, in ns.

| client | with the faster `codec.Near` | and fewer copies | on the short path |
| --- | --- | --- | --- |
| libtorrent, idle | 1,449 | 1,204 | 258 |
| libtorrent, busy | 1,786 | 1,415 | 383 |
| libtorrent after a pause | 2,532 | 2,124 | |
| libtorrent without tracker ids | 2,167 | 1,880 | |
| Transmission, idle and busy | 1,784 and 2,454 | 1,608 and 2,042 | 304 when idle |
| Another program, idle | 1,568 | 1,302 | |

`BenchmarkTraffic` gives µs over three replicas, with the peer list. These are three alternating runs on a quiet EPYC, against 521483f7. They include [the new form of swarms](swarms-in-place.md), and came before Transmission had the short path.
The new build's runs shared the machine with a loaded cluster, which was a mistake. Side by side on one shared machine, Transmission's long way took 18.4 µs before and 16.2 after.

| clients | before | after |
| --- | --- | --- |
| libtorrent, all idle | 13.4, 13.0, 14.5 | 6.9, 6.2, 7.4 |
| libtorrent, a fifth busy | 17.2, 16.5, 17.9 | 9.3, 9.9, 11.5 |
| Transmission, the long way | 18.7, 18.8, 20.5 | 22.6, 23.0, 23.7 |
| Another program, the long way | 18.2, 17.5, 20.0 | 19.9, 22.3, 22.6 |
| One torrent of 100,000 leechers | 33.3, 33.5, 35.6 | 17.6, 16.5, 17.4 |

With its short path, Transmission then took 9.8 µs against 18.8, and libtorrent 8.4 against 15.9. Those are single runs of the final code, side by side with the start on the shared machine.

**In a cluster the aim of 10 µs is missed.** With the usual mix at 50,000 a second on that machine, the shards' `Apply` and `Preview` took 18.7 to 20.2 µs in three profiles. That includes their ticks and seals.

## A hot torrent

In a storm, most of an announce is the draw of new neighbours for a leecher that has stalled. The benchmark's leechers always have. A draw tries about 25 candidates, and each was a cache miss on a node of 96 bytes.

| change | gain, by profiles on a shared machine |
| --- | --- |
| The storm takes what the announce lacks from its tally, and tours read only an account's first bytes | 14% and 5% of applying were those decodings |
| Two bytes for each member rule out most misfits | The misses of a draw stayed a fifth of applying, since half of the candidates fit |
| **A seat of 12 bytes has all that a draw reads** | Those misses fell from 16% to 8% of applying, in a cluster |
| The index of addresses grows with its swarm | Matching witnesses' reports had been 12% of the shard's work |

Three nodes of 4 cores on the quiet machine then took 67,000 announces a second over kept connections, of which 60,000 went to one torrent of 200,000 peers. None was refused in the counted 14 s, and no total was wrong.
That torrent's p99 was 88, 35 and 92 ms, so **only one run in three met 50 ms**. The runs ended before a window of it came due. The leader's shard was about four fifths busy, so it recovers slowly from any stall. What stalled it was not traced.

Peer lists stay on the shard's core, and are about a quarter of the leader's work there. Building them elsewhere needs a view of the swarm that holds still, and a reply that leaves after its entry has been applied. It is the next thing to try.
The draws are unchanged, since the simulated communities depend on them.

## Not kept

- **Huge pages**, a second time ([patch](patches/huge-pages.patch), and [the first](background-work.md)). On a shared machine they took a fifth off `BenchmarkTraffic`. On a quiet one, with two clusters side by side, the whole gained 2 to 3%:
  88, 80 and 76 µs became 89, 78 and 73, and for a hot torrent 96, 100 and 85 became 95, 95 and 82. That is inside the range of the runs, and p99 did not move. They were not tried with 25 million peers.
- **A short path after a pause.** libtorrent's record then keeps its runs for good, in case a stopped comes late. By estimate that is 7% of the benchmark's announces, and more as a run goes on.
- **Fetching a peer's last claim and its slot in the outbox ahead.** They were a tenth of a hot torrent's profile, but `BenchmarkTraffic` went from 28.6 to 28.4 µs there, and from 14.4 to 14.8 on the usual mix.
- **A copy of each stage for each feature level.** The dispatch chooses among levels 6, 5, 4 and earlier, and whole functions of older levels lie in files of their name. Over fifty branches on a rule remain inside the stages, mostly of the long way. Removing them would copy most of `account`, `identity` and `proof` twice.

## Wrong guesses

I first gave Transmission up, since its tiers have so many rules. With one line and no stopped, none of them adds anything, and only its encoding differs.

I expected the package's benchmark to predict a cluster. It is too kind by about a factor of two. An entry of a real shard has a few announces and not 32, so their cache misses hardly overlap, and code and branches are cold each time.
The long way suffers most from that: by estimate it is a sixth of the usual mix's announces, and costs more than all the short ones.
