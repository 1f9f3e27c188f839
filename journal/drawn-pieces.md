# Which piece proves possession

## Problem

A witness took any piece that a member offered. A tester's fakers passed audits with one stored piece: one showed only that piece, and
another claimed them all, never unchoked, and allowed it fast. Reading the code showed more ways to pick the piece. A choke, a timeout or a new connection each brought a new draw,
and a serving audit asked for many pieces, of which one was enough.

## Options

| option | result |
| --- | --- |
| The witness reports the size of the bitfield, and the shard compares it with `left` | Not built. The witness would spend its one piece before it knew that the draw was void. |
| Request nothing until the drawn piece has come | Not built. It stalls a probe for a round trip, and changes what busy seeders are seen to serve. |
| **Take pieces as before, keep one piece of quota, and report none as good until the drawn one has come** | Chosen. The scorer, the logs and users' own witness programs need no change, and a task only gains `left`. |

## Honest clients

I made 12 draws on each of libtorrent, Transmission, rTorrent and aria2, complete and half complete, and on a partial seed. All passed at the first try. Super-seeding took four.

| attempt | super-seeding libtorrent | initial-seeding rTorrent |
| --- | --- | --- |
| Wait 2 s for the piece to be shown, then announce all the others | 12 of 12 | 0 of 12. By its source, false `have` messages also make it stop serving those pieces to real leechers. |
| Request it unshown, announce the others after a reject, and stay interested | 0 of 8 | 12 of 12 |
| The same, but announce them after 3 s of silence too | 0 of 8 | 12 of 12 |
| Announce them after a reject even if nothing is shown, and lose interest | 12 of 12, in 11 to 12 s | 12 of 12 |

My wrong guess was that libtorrent ignores such a request. It rejects it, and had shown no piece yet. It offered one about ten seconds after we had lost interest.
No installed client sends a lazy bitfield, so only a scripted peer covers that. A client that super-seeds by other rules may never send the piece. It then has no proof, and no wait is held against it.

## Luck over many audits

In one of two real runs the faker that allows one piece fast still passed. It had 64 pieces and was audited again and again, so a draw in the end hit its piece. A draw that falls on a piece which the peer has singled out is now made again.
That happens only once, or the peer could sweep the draw onto its own piece. Both fakers then passed none of 128 draws in the unit test, and no audit in a real run of 300 s.
A faker that claims everything and unchokes still passes one audit in as many as the torrent has pieces.

## What it costs the honest

A busy libtorrent used to prove itself with an allowed-fast piece, and must now unchoke the witness. With that rule in the simulator, `TestAStormPaysNoSeederThatHasSentNoGoodPiece` credited 97.1% of honest bytes, and needs 98%:
fast members leave before a tour is unchoked. So tours accept the five pieces that libtorrent derives from the witness's address, which a real libtorrent confirmed. That gave 98.8%.
A cheat who knows the witnesses can foresee those pieces. It gains little, since a storm would send it the drawn one at once.

These are honest bytes credited with audits, without and with the rule in the simulator. The two runs of a seed drift apart, so they are not paired.

| scenario | runs | any piece | drawn piece |
| --- | --- | --- | --- |
| `storm-harsh`, 3,000 members | 4 | 96.5% | 97.1% |
| `storm-dataless`, 3,000 members | 4 | 98.6% | 98.4% |
| `ring`, 400 members | 10 | 98.9% | 98.5% |
| `fakers`, 400 members | 10 | 99.8% | 99.9% |
| `hard`, 400 members | 5 × 10 | 97.3, 96.6, 96.1, 96.5, 97.1% | 95.6, 96.3, 95.9, 96.5, 96.6% |

`hard` falls by 0.55 points, with a standard error of 0.3, so a real cost is likely and is not resolved. The commit "Model the drawn piece in the simulator" holds that model. It was taken out again,
because it reshuffles every seeded run, and `TestKnownBugCheatsArePaid/outage-cheats` then paid 52% against a bound of 45%. It was later put back. On [paired seeds](inflaters.md#measuring-first) all of level 4 costs `hard` 0.05 ± 0.03 points, so the 0.55 was noise.

`TestServingAuditsReachBusyClients` waits for six good audits of each saturated real client. It took 170 s on the release, and 313 and 331 s with the draw. The drawn piece could queue behind
one that was allowed fast, and now goes first. A run after that change had still not ended when it was stopped at about 220 s, so busy clients still prove themselves more slowly.
In a further 150 s libtorrent, Transmission and rTorrent passed 22 of 24 audits, and aria2 0 of 5, against at least 6 of 8 on the release. aria2 chokes for 10 to 40 s of these 20 s audits, and presumably
used to pass by an allowed-fast piece.

## Getting a busy aria2 to unchoke

A trace of every message confirmed that guess. aria2 allows ten pieces fast and serves them while it chokes, but its unchoke mostly came after the audit had stopped beginning pieces.
Its source shows why. Three peers keep their slots, and a fourth is drawn at random in two of every three rounds, which are 10 s apart. It also runs a round whenever a choked peer declares interest.
So the witness now repeats `interested` every 250 ms while a choke keeps the drawn piece from it, up to 120 times on a connection. What counts as proof has not changed.

These are all the runs of `TestServingAuditsReachBusyClients`, with 8 leechers, on a heavily loaded machine. Each ends when every client has six good audits.

| witness | time of the test | aria2's audits by then | its median wait for an unchoke |
| --- | --- | --- | --- |
| The release, which takes any piece | 192 s | 12 | 27 s |
| The drawn piece | 286 s | 19 | 20 s |
| **With repeated interest (chosen)** | 144, 169, 180 s | 8, 8, 10 | 1.5, 2.0, 2.5 s |
| With a pipeline of its own for the drawn piece | 237 s | 14 | 12 s |
| With both | 191, 157, 187 s | 7, 7, 10 | 22, 1.8, 2.3 s |

The trace also showed the drawn piece waiting up to 20 s behind four unanswered requests for an allowed-fast piece. A pipeline of its own ended that wait, but gained nothing on top of repeated interest, so I took it out.

In a direct test, a saturated aria2 sent a piece within a minute on 5 of 8 connections when any piece would do, 3 of 8 for the drawn one, and 9 of 10 with repeated interest.
It uploaded 940, 889 and 854 KiB/s meanwhile, in one run with a witness in each of its torrents nearly all the time. Each extra round can displace a leecher, so that fall may be real.
By the source, a repeat wins the slot about once in 1.5 × (peers − 3) tries, so 120 should do for 40 leechers nine times in ten. I did not measure that, nor a leeching aria2, nor the default interval.

I did not accept allowed-fast pieces outside tours. BEP 6's set would not have matched, because aria2 masks most addresses to 16 bits and not 24. Worse, a cheat that knows the witnesses could store one piece
for each of their networks, or ten if the witness drew among the set, and pass every audit. As it is, a cheat must store the whole torrent to pass every audit, or relay, and a share passes that share of them.

## An early piece

A member could prove the one piece that it had announced, announce the rest, and never be asked again. Now a proof from below half the torrent lapses once the member announces over twice as much, and a free downloader is then asked twice more.
Asking alone would change no payment, since any good piece vouched for life. So refusals to two hosts since the last good piece now suspend that.

These are with audits and 300 members. The runs of a seed are not paired.

| scenario | seeds | honest credit | honest suspects | fake bytes paid | witnesses' bytes |
| --- | --- | --- | --- | --- | --- |
| `freeleech-site` | 7400 to 7403 | 100 to 100% | 0 to 0 | | 0.34 to 0.33% |
| `minters-free` | 7400 to 7403 | 100 to 100% | 0 to 0 | 0 to 0% | 0.26 to 0.26% |
| `ring-freeleech` | 7400 to 7403 | 99.93 to 99.59% | 0 to 0 | 0.06 to 0.15% | 0.37 to 0.38% |
| `ring-freeleech` | 7500 to 7519 | 99.83 to 99.88% | 0 to 2 of 5,400 | 0.10 to 0.15% | 0.36 to 0.38% |

No simulated cheat plays this trick, so the gain is shown only by unit tests.

A tester traced the two suspects, in seeds 7514 and 7516. Each had uploaded in free swarms where the ring was lying, and ended with nearly half of its bytes held. In none of their 209 windows had any member's piece been suspended, so the scorer's new rule did not touch them.
Later changes redrew those 20 seeds, which then had no suspect. On 40 paired seeds from 940001, the whole rule changed honest credit by +0.02 ± 0.03 points and fake bytes by +0.02 ± 0.02. It left 2 honest suspects, against 1 without it.

## What a tour's weak piece is worth

A tester asked what a cheat gains by it. A member that stores one foreseen piece of 64 passed 8 of 8 tours, and one that sent its only piece on arrival was not asked again when it claimed two copies.
The scorer cannot tell such a piece from a drawn one. Ten accounts that each report one copy down and two up are paid 10 copies without it and 20 with it, in storms of 200 and 400. The honest then get 97.1 and 96.3%.
The piece also counts in the member's record, but so does a piece of any small torrent.

| remedy | why it was not built |
| --- | --- |
| Order a real audit after a weak piece, and pay meanwhile | It costs the honest nothing, and the cheat nothing. Credit cannot be taken back, and a cheat that chokes or leaves looks like the honest members for whom tours exist. |
| Hold the surplus until that audit passes | This is the rule that cost 1.7 points. |
| Count weak pieces in the record, and hold the surplus of a member with many and no drawn one | It may work, since the honest seed elsewhere and can be asked there. It needs a new field in witness reports, and was not measured. |

`TestKnownBugOneForeseenPiecePassesATour` and `TestKnownBugAToursEarlyPieceProvesALaterSurplus` keep the two cases.

## Still open

- A tour's early and foreseeable pieces later became [partial proofs](partial-proofs.md), and their two tests ordinary ones.
- A member whose proof has lapsed, and that then leaves or cannot be reached, keeps the credit of its early piece, like one with a piece of another torrent.
- A faker that relays the request to a real seeder passes, as before.
