# Totals by member and torrent

**Problem.** After a restore a site has figures that the ledger lacks. The bridge kept a log of three days to tell which, and put older ones on the wrong torrent.
With absolute totals for each pair, a site writes only the excess over what it has. The largest site has 25 million pairs, so they cannot be in memory.

**The constraint.** A command cannot read the archive: a replica goes on applying while its history has a gap, and the archive can be ahead of the machine after a restart.

| option | result |
| --- | --- |
| Rows in the snapshot | About 100 bytes a pair on every replica, by calculation. Not built. |
| The leader reads the rows, and the delivery carries them | Every usage would wait for a seek, measured below at 0.8 ms, and a gap in history would stop all credit. Not built. |
| The archive adds versions up and deletes old ones | A backup copies history long after its snapshot, and a replica fetches keys by entry. Both need the old versions for a time. It is the way to stop the growth below, and was not built. |
| **A row for each rise, added up when read** | Built. A reader that has added over 512 rows logs a subtotal, at which later reads stop. |

One member shard, with 6 million usages at random over 6 million pairs, in Pebble on a busy machine, in one run:

| | level 3 | level 4 |
| --- | --- | --- |
| applying one usage | 1.7 µs | 3.3 µs |
| disk for one usage | 33 bytes, for 7 days | 36 more, for good |
| reading one pair at random | | 0.83 ms, nearly all of it reading and decompressing blocks |

So a shard's feed gives about 1,200 scattered pairs a second. Three real nodes gave 35,800 transfers a second over 200,000 pairs that were announced member by member, with member reads at a p99 of 57 ms meanwhile.
A query first made 64 seeks, which is 53 ms in which the shard applies nothing. It now makes at most 16, and neighbouring pairs share a scan. That change was checked against separate scans, and not timed.

The rows are written only under `transfer_feed`. My first plan kept them for every site, which would double the ledger's work for sites that never read them.

**Pairs from before the switch** start at zero, at a time that the feed states. Downloads by torrent were never kept beyond a week, so no migration could fill them in.

## Named holds

The allowance paid pooled bytes at their average multiplier, and a list of 128 holds forgot its smallest. A torrent with nothing credited was awarded 67 MiB.
Now the judge still decides how many bytes move, and the holds decide which: those that a release names, then those that waited for a stop of credit to end or are excused, then the oldest.
Their worth replaces the judge's average. A step records that price where the two differ, so replay can start at any checkpoint. It checks the judge against the recorded price, and does not recompute the price.

| where the holds live | result |
| --- | --- |
| In the judge's record | Every finding encodes the record. It made findings 130 times slower for [free copies](bugs/K30-accomplices-in-turn.md). |
| In the archive | A pardon, a conviction or an expiry must price all of them in one command, which cannot read. Naming them later would break the feed's running totals. Not built. |
| In memory, as a plain list | Built first. Each step passed over the list several times, so a cheat with 200,000 torrents could have stalled its shard. |
| **In memory, with sums and an index** | A delivery of one finding takes 21, 24 and 15 µs with 10, 100 and 200,000 holds. |

Only pairs with withheld bytes have a hold, of 72 bytes and an index entry. Each pair's held total is in the archive too. A pardon still takes time in proportion to its member's holds.
Credit did not change: `freeleech-site`, `ring-freeleech` and `minters-free` gave identical reports before and after, with 300 members and seeds 7301 and 7302.

## Salvage

A member shard's log can go past a torrent shard's. Skipping those deliveries lost acknowledged upload, and [keeping them whole](bugs/salvage-names-no-shard.md) lost more, since the counters had to go.
Now the usage is kept as a surplus of its pair, which later usage pays off. Over 20 seeded disks each member has the larger of the two copies' totals, and exactly what it announced once its client has run on.
On five real nodes, with three torrent shards some seconds behind, 12 of 40 seeders kept 30 MiB that only member shards had. All ended exact with their verdicts, and replay found no difference.

The findings of those deliveries are still left out. Their windows' inputs were on the lost disks, so they would not replay, and the recounted claims would have to be cut down to match.
Upload that nobody reports again would stay pending for good, which no pardon pays. So after two horizons it becomes held.

## Restoring twice raised seed time

I first suspected the bridge's log. The ledger alone repeats it, on the release too: 18 s for 8. A seeder stops after the backup, and sends its `started` to the first restored cluster.
The second restore loses both, so its next announce looks like that of a seeder that went on. The rule belongs to the torrent shard: the lost time is earned only by an announce that shows that its run went on.
