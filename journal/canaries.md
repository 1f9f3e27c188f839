# Canaries for ghost leechers

## The problem

Two accounts downloaded from a stock libtorrent and reported nothing. Both stayed `good`, and their honest seeder became suspect.
In the simulator, with a tenth of 1,000 members hiding every download for a week, honest members were credited 95.7 and 96.3% on two seeds.

## Decisions

**A witness learns of a torrent from the call.** A client calls within milliseconds of its reply, and machines poll every 15 s. An encrypted handshake needs the info hash beforehand.
Giving each machine all hashes would take tens of megabytes. So an unknown call waits while the machine asks which torrents have new canaries, and waiting calls share one question.

**A canary is a pair of ports.** 64 ports on two machines give 4,096 pairs, so the proposed 1,024 ports were not needed. Each port is a uTP socket with its own goroutines.

**The scorer charges, and the shard bills.** Only the scorer knows the gap, and its result replays. The shard sends the charge as ordinary usage, so the ledger, the feed and the bridges did not change.
It remembers the charge, and takes it out of later announces.

**Only a contradiction is charged unasked.** The first idea was to tell web seeds by the order of pieces. It was dropped unmeasured, because libtorrent also takes runs of pieces from a fast peer.
A web seed's pieces lower `left`, so the rule is pieces that no `left` admits. That leaves two of the three simulated kinds of ghost to staff: about 30% of hidden bytes are charged unasked.
Only the first connection counts as proof, because a neighbour on a seedbox can read the endpoints from it.

**No payload.** The prototype requested 32 bytes every five seconds, which the member would claim as upload that nothing backs. A request with its cancel in one write keeps aria2 and rTorrent talking, and no client claimed a byte.

## What failed

| version | hidden bytes charged or in a case | honest credited, with staff |
| --- | --- | --- |
| First, on 1,000 members for a week (seed 2) | 77.7% | 99.22% |
| The same on 600 members for three days (seed 3) | 68.6% | 99.24% |
| Canaries listed again after a restart, placed in a client's second address family, and given to suspects that pose as seeders | 88.8% | 99.26% |
| Staff charge after one case and not two, after a rebase that changed the draws | 86.8% | 99.56% |
| That, with a gap up to six intervals later or one earlier counted too | 89.6% | 99.44% |
| Without that, and with no deaf clients | 90.5% | 99.76% |

The three fixes of the third row were not measured apart. Each change also changes the community, so the last three rows differ by no more than the noise.
The wider gap did raise the charged share of what was seen from 96.8 to 99.9%. Only its later half was kept. The first guess had been that gaps were the main loss, and the loss was in what was seen.

- Canaries for every new seeder beside a leecher took 2,556 bytes for each leecher when a million peers started at once. One seeder for each leecher makes that 864.
- With a tenth of announces from leechers, applying one cost 6 to 9% more. With a fiftieth it cost -2.6, 2.0 and 1.4% more in three runs on a loaded machine (`BenchmarkCanaries`). A seeder's regular announce does not touch the book.
- A member without canaries of its own did not mark a shared address. The table test found that.
- rTorrent was unseen in two real runs of three under load. The nudge requested a piece that it had shown, and it had shown none. The prototype's change of interest had been left out.
- The demo's peers dialled four addresses at a time, and finished in 200 ms, often before they reached a canary. Its ghost now dials its whole list.
- The quick test first demanded the full targets of 300 members in three days, and got 79.5 and 99.11%. Its floors are now 70 and 98%, and the targets are measured at full size.

## Results

Each row is 1,000 members for a week, where one download in twenty calls no canary. The simulated staff charge every member that reported nothing of a download that was seen to arrive.
The first three columns come from a run without staff. The starred rows have the bound on seeders' canaries, and the others precede it.

    go test ./internal/offline/evaluate -run MeasureGhost -v -ghosts.seed 21

| scenario and seed | charged unasked | or in a case | honest overcharged unasked | honest credited, with staff |
| --- | --- | --- | --- | --- |
| `ghost-leechers`, 11 | 28.7% | 91.8% | 0 | 99.85% |
| 12 | 30.3% | 90.5% | 0 | 99.87% |
| 13 | 31.3% | 91.7% | 0 | 99.81% |
| 21* | 30.8% | 90.8% | 0 | 99.79% |
| `list-takers`, 15 | 47.8% | 93.8% | 0 | 99.89% |
| 15* | 37.9% | 83.6% | 0 | 99.75% |
| `ghost-leechers+ring+fakers+other-sources+crashes`, 14 | 27.5% | 92.7% | 0 | 99.75% |

The fall to 83.6% was not traced; the same seed with staff gave 92.9%. In the last row 134 honest members had a case, and those staff, who do not look for web seeds, overcharged 50.

With real witnesses and 32-piece downloads, canaries saw every piece of libtorrent, Transmission and aria2, and 27 to 31 of rTorrent's, which hangs up when it finishes.
In a download of 68 intervals, new seeders too slow to send a witness a whole piece were suspect until staff charged the case.

## What an independent tester found

- **A neighbour had an honest rTorrent charged a whole torrent, unasked.** It read both endpoints from the client's sockets and showed the pieces itself, beside an inflater that sent nothing.
  An rTorrent with no piece sends no bitfield, so its own call was no sighting, and the neighbour's was the first. aria2, which says that it has none, was safe. Such a call now counts.
  A neighbour could also overtake the member's handshake, so a later call that lacks the first one's pieces marks the address as shared.
- **Silence after the last piece was taken for a denial.** A web seed's user whose announces are lost or refused sends the same. Both are now a case for staff.
- rTorrent's source shows that any request makes it send its have messages, and that it looks at the piece only when it serves it. So the nudge asks for piece 0 until one is shown.
  Of six ghosts whose first piece came late, the first nudge saw none, and both later ones saw all. The change of interest went because rTorrent then chokes the canary for up to 30 s.
- A canary hung up if its one question failed or took 3 s. It now asks again for up to 9 s.

## Why the quick test missed its targets

Listing each hidden download showed two causes. A ghost that posed as a seeder got no canaries in a swarm without leechers, and one large download that called none could be over a tenth of all hidden bytes.
These are hidden bytes charged / honest bytes credited, with 300 members for three days. The four seeds were used for the choice, and each change draws the communities anew.

| version | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 84.1/98.87 | 80.6/99.75 | 92.1/99.77 | 72.3/99.51 |
| Each shard has 64 more pairs an interval for new seeders | 79.7/99.50 | 94.9/99.95 | 92.1/99.77 | 89.1/99.87 |
| And staff can charge what `left` admits, though no canary was called | 92.6/99.82 | 93.9/99.79 | 93.4/99.76 | 85.8/99.54 |

Eight new seeds from 4400001 then had 90.8% charged or in a case (79 to 95), and 99.80% credited (99.54 to 100). The floors are 90 and 99.8% again. The first change has a cost that was not measured: a firewalled Transmission that cross-seeds meets two machines as canaries, and is then slow to call them for a storage audit.
So those audits now try the other machines first.
