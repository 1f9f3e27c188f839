# A consistent backup without stopping

## The problem

Credit crosses from torrent shards to member shards through outboxes. Shards are copied at different moments, and either order goes
wrong by itself.

- Member shards first: a batch that is delivered and dropped between the two copies is in neither. The member shard then waits for it for ever.
- Torrent shards first: the member shard's cursor is ahead of the outbox. New batches reuse numbers that it has seen, and are skipped.

## Options

| option | verdict |
| --- | --- |
| Copy a stopped node's data directory | One node holds every shard only in a cluster of three, and its replicas lag by different amounts. |
| Pause deliveries during the copy | Consistent, but members' totals would stall for as long as the download takes. |
| Member shards first, while outboxes keep what they deliver | Chosen. Nothing waits, and the ledger's cursors already refuse repeats. |

Only the last was built. Its test works the real machines between every two snapshots. With the hold switched off, all ten seeds lose
bytes; with it on, none does. A second test backs up real processes under load with one node dead, restores, sends every announce
again, and requires exact totals and an identical replay.

## Details that were wrong at first

- The hold was going to be short and renewed. A renewal whose reply is lost is sent again, and the second copy reports that the hold was in
  force, though the first may have revived a lapsed one. So there is one hold of five minutes, and only its release is believed. A repeated
  release can fail a good backup, but cannot pass a bad one.
- History is copied after the snapshots, so it lacks what was deleted in between. We took that to be only expired inputs. The directory also
  deletes a torrent's file with the torrent, which would have restored a torrent that has lost its file. Its history is now copied first,
  and the backup fails if a delete came between.

## Why a restore needs new credentials

A restored cluster has other entries at the same log indexes as the old one. One surviving node of the old cluster would mix the two
without any error. A new authority rules that out in the TLS handshake. For the same reason, founders compare a digest of what they
were founded from.

## Speed at tenfold size

On 15 machines a backup took over 100 s, and its snapshots came near the five minutes of the hold, past which none could ever succeed.
One goroutine fetched 76 snapshots in turn, unpacked each and packed it again. Now the holder's own zstd frame goes into the file, and
four shards are cut at once. The order that matters is only members before torrents. The frame begins with the last entry's stamp, so
the format went to version 2; repacking in parallel would have kept version 1, but on the cores that serve announces.

## Salvaging one disk

etcd's `--force-new-cluster` has one log to deal with. Here a disk has one for each shard, they end at different moments, and no outbox was told to keep its batches.
Writing each shard out as it stands has two silent failures. A member shard that is behind waits for ever for a batch that the outbox has dropped. One that is ahead
takes the next new batches for repeats.

The first idea was to replay each torrent shard under a hold. That is wrong: a held outbox offers an old batch where a free one freezes a new one, so the numbering
departs from what the member shards really took. Instead the replay is left alone, and every batch that passes through is copied. Member shards then skip deliveries past the
torrent shard's last committed batch, since an uncommitted one may have had other contents under the same number. Stopping a member shard's log at the first such delivery
would lose other shards' later batches, which may no longer be offered.

Entries past the commit index are applied, unlike in etcd. A follower learns of a commit one message late, so its last entries are usually acknowledged ones.

That is exact whenever no snapshot is past the end of another shard's log: 20 of 20 seeded disks with logs that end at random. Otherwise the cursors are forced to agree, and
the backup names the shards. Refusing was the alternative, and is no help to someone with one disk.

## Backups under kills

Of 200 backups with a random node killed during each, 146 were whole and restored exactly, and 54 failed openly. The first try hung after 152, through a fault of
its own: its load ran into the limit of 4,096 peer ids for a member on one torrent. It now uses 16 torrents.

## A restored cluster is moving in

Its directory lacks the newest torrents and passkeys, and members' tools delete a torrent that is called unregistered. The flag is set in the founding snapshot and not by a first command,
so there is no moment without it. Founders restored by different releases would then differ in silence, so their digest of origin differs too.
