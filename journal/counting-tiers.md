# Counting a Transmission with several URLs

This follows [totals that were too high](counting-too-high.md), and belongs to [F7](bugs/F07-two-urls-count-twice.md).

## What the client does

Each tier has its own counters and queue of events. A `stopped` drops all of the queue but `completed`, and the counters go to zero when it is
acknowledged. A tier that is added or edited begins at zero. Version 3 draws a peer id at each start, and every request takes the id of its moment.
So tiers can lag behind each other, and one can carry a whole run into the next. `tiers_test.go` in `internal/core/torrent` generates this.

## Options

| option | outcome |
| --- | --- |
| Tell tiers apart by `Host` and path | Not built. A proxy can rewrite `Host`, and one tier has several URLs. It would end the false doubt after a copy, so it is the first thing to try next, beside `tracker id`. |
| One record for each launch, found by `key` | Not built. Listing and witnesses go by peer id, and level 2's records would need converting. |
| Ignore a `stopped` that equals the run before | It passes the scripts, but a retry usually has new bytes, and one copy uploaded twice would be lost. It is kept for the first 5 s of a run. |
| Follow tiers by their values, and hold a doubtful `stopped` until the next start | Built. |
| Release that `stopped` after a time too | Not built. Transmission exits without a word, so silence does not show whose it was. |

A `stopped` is in doubt if the run before had two starts together and this one has had fewer. A leecher's `left` settles it without that.
A prompt copy of a start gives the same sign, so a history that ends on such a `stopped` is low. That is about 0.5% of Transmission 3's generated histories with
copies, which level 2 counted exactly. The test of generated histories was loosened for it, and the tester of this change holds that the old test was right.

## Results

| 500 histories of each habit | too high at level 2 | first form | final |
| --- | --- | --- | --- |
| all eleven habits together | 1,083 | 150 | 0 |

Each of the 150 was one more order of two `stopped` requests under old and new ids, or a run in which one tier had moved nothing.
Larger runs still find about one low total in 1,000 where a URL fails, or where version 4 has three.

## Wrong guesses

- **That `left` and `downloaded` add up.** The generator was exact, and the real client still counted 25 MB of 17. Its `left` goes by blocks and its `downloaded` by pieces. The generator has that now.
- **That version 4 could share the rules freely.** With one peer id, a lost or overtaken `stopped` looks like an edited URL. Three campaigns of 400,000 histories found 4, 6 and 3 totals that were too high beyond any allowance,
  in this and in the other new rules. They are in `TestRareHistories`. The fourth found one, which is a known bug.
- **That a later start with other counters shows a second tier.** It is also the retry after one lost reply, and a client with one URL then lost a run. The tester of this change found it.
- **That lower counters after an outage are a new run,** for Transmission too, and that a tier which was silent through an outage has gone. The same tester showed both counting a run twice.

## Later

[The tracker id](tracker-id.md) settles most of this for the real client, and URLs are told apart by `Host` and path. The loosened test is strict again.
