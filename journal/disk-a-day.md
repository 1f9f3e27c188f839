# From 2.2 GB a day to under 1

## Problem

The aim is 1 GB a day for each copy. The first release missed it by an extrapolation, "0.8 GB of inputs plus verdicts", which had guessed
3 million verdicts a day, compressed values without their keys, and forgotten seeding time and the feed.

So I first recorded every `Put` that the real shards make for the `ordinary` community with audits, loaded them into the real archive,
and compacted it. Sizes below are MB for the second day, scaled to 400,000 members. Going from 5,000 to 40,000 members changed the
total by 6%, mostly because an info hash repeats less often within a block.

| | a day | first release, at 40,000 | first release, at 5,000 | now, at 5,000 |
| --- | --- | --- | --- | --- |
| Recorded windows | 1.5 million, with 10 million claims and 15 million priors | 815 | 797 | 366 |
| Steps of members' histories | 11 million | 772 | 755 | 302 |
| Stretches of seeding | 12 million, now 3 | 281 | 260 | 95 |
| The feed's events, which repeat those with a whole hash each | | 311 | 255 | 100 |
| Snatches, by member and by torrent | 0.7 million | 40 | 32 | 34 |
| | | 2,219 | 2,099 | 896 |

[The earlier measurements](earlier-measurements.md#disk-and-memory) have the figures from `benchmarks/disk`, which forces no compaction.

## What was tried

All at 5,000 members. Each row is against the state before it was tried.

| option | result | |
| --- | --- | --- |
| Only larger blocks, 128 KiB for 32 | 2,115 to 1,895 | Not nearly enough alone. Kept for the last level, at 96 KiB: past 128 the pure Go zstd made a quarter of a node's garbage. |
| zstd level 7, level 11 | 1% and 3% | Not worth the CPU. |
| No zstd at all, on packed values | 11% more | Used above the last level. |
| Pebble's row blocks in place of columnar ones | 2.5 B a key, 23 to 49 MB | No: that table format has no checksum on its footer. |
| Bit-pack a step against its finding, one key each | 755 to 470 | A key still cost over a quarter of each step. |
| Shorter keys for steps | 14 | Not needed after the next row. |
| Eight steps to a key, and a checkpoint every 128 | 462 to 317 | Kept. |
| One bit for the outcome of a believed claim, and for other fields that are usual together | 15 | Kept. |
| Bit-pack inputs, with the carry | 797 to 692 | Kept, but zstd had been finding most of it. |
| Leave out the carry that the previous window gives | 692 to 485 | Kept. |
| Start each prior on a byte | 21 less | Kept. Padding wins, because zstd then finds the unchanged ones. |
| Send seeding time daily, and not with every usage | 515 to 174 | Kept. Three quarters of all stretches were a few minutes of an uploading seeder. |

Set aside on paper:

- **Not storing verdicts**, since replay derives them. Packed, one takes about 11 bits beyond its finding, and it must not change when the judge does.
- **Steps in blocks by time**, chained by member. Writing would be ideal, but a page of history would take a seek for each verdict.
- **Repacking old keys in the background.** Transfers and backups select keys by the entry that wrote them, which a merged key no longer has.
- **Priors as changes from the previous window's**, for about 55 MB. Each book would have to keep them, and memory is the scarcer.
- **Events without the hash**, found again through the stretch. A seek for each event would hold a member shard for 100 ms a page.

## What it costs

- Up to seven steps wait in each account, an estimated 50 MB for 400,000 active members. They are replicated state, and replicas that began packing
  at different entries would lose steps when one took another's snapshot. So it all hangs on one policy field, which reaches each shard through its log.
- One window replays from the start of its day, and one that differs spoils the rest of that day for its torrent.
- Seeding time lags by a day, where it was half a day, or none for a seeder that uploads.
- Encoding inputs takes 6 µs a window, where it took 3.4.

## The CPU of storing

Fewer and smaller keys were also the cure for Pebble's share of a node's time. The first release (`d12384b`) and `188f779` ran in turn, three
times each, on an otherwise idle 32-core EPYC. The second has other work in it too, which the first three rows hardly depend on.

    UP_FLAGS="--window 15s --interval 10s" benchmarks/run.sh upkeep --rate 60000 --duration 60s

| | first release | now |
| --- | --- | --- |
| CPU in Pebble and the archive, in a node's profile of 30 s | 10.0, 7.0, 9.1 s (10 to 13%) | 1.3, 3.2, 2.7 s (2 to 5%) |
| The archive at the end | 101, 74, 66 MB | 33, 28, 31 MB |
| `backup` | 12.3, 12.4, 11.2 s | 3.9, 4.8, 3.4 s |
| `replay --all`, of about 230,000 windows and 290,000 verdicts | 8.4, 5.6, 5.4 s | 3.1, 3.1, 2.6 s |

## Wrong guesses

- I kept carries above 32 KiB in every record, to bound the time of a replay, and two simulated days showed nothing wrong. By the fifth,
  recorded windows had grown from 370 to 545 MB a day: the busiest swarms' books keep growing, and had crossed the line. Now a large carry only shortens
  the run. Over 30 days at 1,500 members, windows then rose from 271 to about 360 MB by the third week and stayed there.
- Pebble's `Good` profile skips zstd where it gains under a tenth, and packed values have about that much left.
- The guesses in the packed forms were fitted to the simulation. A real site whose amounts are of another size pays two bits for each doubling.

## Memory, found on the way

The same runs show what the state comes to after days, which no load test does. At 20,000 members, scaled, in MB:

| | day 1 | day 3 |
| --- | --- | --- |
| Peer records, which outlive a stop by the three-day horizon | 430 | 890 |
| Their fingerprints | 230 | 460 |
| Witness stays, kept as long so that a repeated report is known | 160 | 530 |
| Accounts | 115 | 155 |
| Swarms, books and the directory | about 330 | about 480 |

A horizon of one day would give the first column, which still misses 1 GiB, and would lose the bytes of a client that sleeps over a weekend.
[Packing them](steady-memory.md) later took a third off the total.

## The two versions side by side

| | version 1 | version 2 |
| --- | --- | --- |
| A member's steps (verdicts and credit entries) | One key each. Every 32nd holds the member's whole record, and each a CRC-32 of it. | One key for eight, bit-packed. Up to seven wait beside the account, in the snapshot. Every 128th holds the record, and each 8 bits of its CRC. |
| A recorded window | Complete, with 16 bytes of its result's SHA-256. | Bit-packed, with 8 bytes. It [lacks the books](../docs/method.md#windows) that the window before it left. |
| Seeding time | Sent with any other usage, and every 24 intervals. | Sent every 48 intervals, and when the peer stops. |
| Findings for a member shard that is down | Wait in memory. | [Move to the archive](../docs/method.md#windows). |
