# A resume after a failed request lost bytes of stock clients

**Found by** the recordings of real clients, and by the tester who checked a record of requests under faults. The release 79328b7 has all of them.

| how it showed | cause | fix |
| --- | --- | --- |
| libtorrent's `stopped` fails and it resumes at its backup URL: 16 MiB of 24. | Within a grace of new bytes the start got no id, since it might be a second URL's slow one. | That can be only within 2 minutes of the run's start. Later its reply offers the mark. |
| rTorrent's `started` fails and it goes on at any URL: 300 of 400. | The counter opened no run without a start, which rTorrent does not repeat in the recordings. Left alone it does so after 5 s, as a later tester saw. | After its `stopped`, what cannot be a straggler opens one. |
| It or libtorrent goes on with an id from before the `stopped`: the bytes were only offered. | The line could not see that stop. | The chain keeps the stop's counters. An announce with an id of that run counts from the mark if it cannot be of that run. |
| aria2's repeated `started` was only offered, and a second one lost the first: 400 of 450. | Only an announce with an id moved its head. | Such a start counts at once and becomes the head, unless another without an id came within a grace. |
| Transmission's repeated `started` has just the bytes of the run before: 150 of 250. | Equal counters were taken for a repeat. | A start that echoes its `stopped` always begins a run. |

**Wrong guesses.** Trusting the counter whenever it opened a run for rTorrent counted 13 of 12,000 delayed histories too high. So did comparing bases, since a base is negative where the first announce had bytes.

**Cost.** A stopped peer keeps its last counters, which usually takes no bytes. A peer that has just started keeps that time for a grace.

## What no fix can count

With these, every recording with tracker ids is exact but for four, each of which sends what a history with fewer bytes sends.

- `libtorrent-seeder-outage` and `rtorrent-seeder-outage`: see [the recordings](../recordings.md).
- `libtorrent-leecher-outage`. Between two announces `left` falls by 344,064 and `downloaded` rises by 65,536, and the second is a `started`. One run sends that when its interface returns, if the torrent has padding files.
  libtorrent counts those in `left` and not in `downloaded`: with 2.0.8 and pieces of 256 KiB, thirty padded files lowered `left` by 7,864,320 and raised `downloaded` by 491,520.
  The shard does not know which torrents are padded. The proof is for pieces of several blocks: in the recording's, of one block, libtorrent fetches the padding too. No rule was added for that size alone.
- `rtorrent-seeder-added-passkey`, replayed within a grace. Its last announce is refused, and has an id of the first run and counters between two of that run's. A delayed announce of the first run is the same request.

A resume at a backup URL within 2 minutes of the run's start is the same requests as a second URL's slow start, if the first URL then fails. The tester's two scripts for libtorrent are that quick, and still fail. With a longer first run the real client is exact.

**Tests.** `TestTrackerIDsTellHistoriesApart`, `TestRecordedClientsAreCountedExactly` and `TestARefusedResumeLooksLikeAStraggler` in `internal/core/torrent`.
