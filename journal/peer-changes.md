# Peer changes are read from the peer table

## Problem

Both site families keep a table of peers, and their jobs punish members when it goes stale. Gazelle stops bonus points an hour after a
row's last update, and UNIT3D deactivates a peer after two. So every announce has to reach the site, an idle seeder's too: 1,100 a second,
and 20,000 in a storm. The reader must survive elections and its own absence, and the announce path could get 5% slower at most.

## Options

Only the last was built. The other figures are estimates at about 100 bytes an event.

| | cost | after a ten-minute storm or a long absence |
| --- | --- | --- |
| Each announce in the archive | 9.5 GB written a day, against a budget of 1, and addresses on disk where erasure does not reach | 12 million events to replay |
| A ring of events in memory | 66 MB for ten minutes at the usual rate, which is 33 s of a storm | It overflows, so it also needs the third option, and then has no user agent or start time to give. |
| **Send the records that changed** | 12 bytes in each record, of which 4 were padding | one row a peer |

I began with the ring, because it adds nothing to a record. Its recovery path turned out to be the whole of the third option, and would
have run only in the worst moments. With state and no events, a repeated row is harmless, and the cursor is a time of the log, which all replicas share.

## What the first sketch missed

- **Paging by index upwards skips records**, because compaction moves them down. Reading a swarm from its end can only repeat some.
- **A lapse is no announce.** A record notes how long after its last announce it was unlisted, in two bytes.
- **A client that restarts takes over its old record at once**, so the old peer id would have stayed active in the site's table, where Gazelle pays
  bonus for each row. Such peers leave a tombstone for 30 minutes, 8,192 to a shard. Past that the page says `gap`, and `live_since` ends the row.
- **User agents** are kept once in each shard. An entry is reused after a horizon without use, so there are no reference counts. A member that
  invents 8,192 of them blanks new ones in that shard for three days, and harms nothing else. [Level 3 bounds each member](bugs/K60-invented-user-agents.md).

There is no index of changed swarms. A read walks the shard's swarms, which needs nothing on the announce path and nothing to rebuild.

## Measured

The figures and their method are in [the earlier measurements](earlier-measurements.md). Two clusters run side by side, with and without the change, used 304.3 and 303.5 µs of CPU
an announce. Taking turns was useless on a shared machine: runs of one build differed by a quarter, and simultaneous runs of the two by 2% at most.
The shard's heap rose from 194 to 205 bytes a peer, and a node with 400,000 peers was about 30 MiB larger, of which the records explain only a part.

## Decisions made with it

**Totals by member and torrent** are increments in the feed, each with the member's running totals, as [seeding time](change-feed.md) already was.
Running totals for each pair would grow memory for good. They cost disk, so they are off until a site asks, and kept for a week.
A release names no torrent, because held bytes are pooled by member. The verdict says how many bytes it left in doubt, and the site's side can apportion them.

**Harvesting.** A front end could count lists in the sketch that limits each member's rate, but one list would fill a cell for two minutes, so 16,384
cells hold 150 lists a second. The debt is kept in the record instead, and holds across nodes and peer ids. Past it the list is short and fixed, and not empty,
so a client that is merely restarted often can still join. It does not stop a member that asks once for each of many torrents, and a swarm that changes
shifts the fixed draw to other peers.

**Download slots** span shards. A count copied to the directory would lag, and a client starts all its downloads within that lag. So a limited
leecher's announce reads its own shard first, and all shards if it is new, one at a time for each member on a node. Other announces pay nothing.

**A shorter interval** cannot apply at once. Windows would fall due before the leechers that were told the old one had reported, and their seeders
would go unpaid. Clients are told first, and windows follow two old due periods later. Each window records its policy, so replay is unaffected.

**System ports** are dropped from replies and not refused, so that the member's bytes still count and its peers stay apart.

## The run at full size

One run of `lanternhold bench` with 2 million peers, on three nodes that shared the same machine with other work. A reader polled `/v1/peer-changes` and the feed's
transfers each second, and kept them in memory. One node was killed in the first of three 40 s stages, and stayed down.

| | longest delay of a peer's row |
| --- | --- |
| 1,100 announces a second, through the kill | 1.2 s |
| 20,000 a second | 2.2 s |

The reader ended with the same 2 million rows as a fresh pass, which took 20 s. Each member's transfers added up to its totals, though no window had fallen due.
Keeping what the stream needs adds 0.3% to the CPU time of an announce, which is within the noise. That compares two clusters side by side, at 8,000 announces a second and without a reader.
