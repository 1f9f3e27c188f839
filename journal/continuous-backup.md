# A continuous backup, and restoring to a moment

Backups were full, unencrypted and taken by hand, so a restore lost everything traded since the last. The targets were to lose at most 5 s when every machine is destroyed,
to serve again after 90 s at 25 million peers, and to cost at most 5% of CPU with p99 unmoved.

## Where the entries come from

| option | outcome |
| --- | --- |
| The follower is a Raft learner | Rejected on paper. It needs a node's certificate, and leaders would keep logs and send snapshots for it. |
| Read Raft's log in memory | Rejected on paper. Only 512 KiB are sure to stay behind a snapshot, and keeping more changes how replicas catch up. |
| Hold the log on disk for the follower | Rejected on paper. All groups share those files, so a dead follower pins them until a limit is hit. |
| A bounded tail in memory on every node | Built. It shares the entries' bytes with Raft, logs nothing, and keeps no state for a reader. |

The price is that a follower which is away for longer than the tail lasts must take a new base, and the moments in between cannot be restored.
The follower polls once a second. Each poll passes a barrier in every group, so it proves that nothing acknowledged before it is missing, also in an idle group.

A base needs no lease on the outboxes, unlike a backup in one file. It becomes usable once the logs have been read past all its copying.
History is copied in parts. When later parts outgrow an earlier one, they are copied again as one, since the follower cannot decrypt and merge them.

## The cut

Cutting every log at one stamp is not consistent, because leaders' clocks may differ by seconds. Salvage's way was considered first. It replays the torrent shards whole and keeps every batch, which an hour of a large site would not fit,
and it skips single commands, which makes states that never existed. Rolling torrent shards forward to meet the ledgers would restore entries from after the moment.
A hybrid logical clock in every frame would be the general answer, but changes the protocol between nodes.

So the groups advance together, round by round, and each stops before a command whose cause another lacks. Only the last rounds are examined, so a wrong rule can cost seconds and never stall a replay.
The rules are a list, in `backup/cut/causes.go`, and a new command between groups must be added to it. Two cases are knowingly left out, both only within the clocks' difference:
an announce can carry the terms of a change that the cut lacks, and a hybrid's account can have moved without the former swarm's last announce, whose bytes are then lost.
[Causal time](causal-time.md) has since replaced that list.

A ban or pardon enters the audit log after its member shard has made it. Cutting at the entry's own time would have restored it, so `--before-entry` looks for the intent that began it.

## What went wrong on the way

- A second follower that had read the head and then waited wrote an old head over the first one's newer segments. The test of two followers found it. Until it has taken over, a follower now reads the head again in each round.
- The S3 library ends an upload of unknown size at `io.ErrUnexpectedEOF`, which is also how a node's broken reply ends. The store hides that error, and the test against MinIO breaks an upload off.
- The first `keygen` made X25519 keys. age 1.4 deprecates those, and a seized backup is just what is decrypted years later, so it now makes post-quantum ones.
- A base was first due when the log had grown as large as the snapshots, on a guess of 2 µs to replay an announce. It takes 7.5 µs, so the bound is now half that.

## What an independent tester found

Fifteen restores to random moments, after kills and pauses of nodes, followers and MinIO, all had exactly what clients had been told. The faults were elsewhere.

- **Two histories were mixed.** All disks went back to old copies while the follower was away, so it saw only dropped entries, and later bases reused history that the cluster no longer had. None of them could be restored, and the lag looked well.
  Comparing a hash of the old history with the cluster's would fail whenever inputs have expired, which is daily. So all history is now copied again after any gap. That lengthens the gap by the time of the copy, which was not measured at size.
- **A full store stayed full.** Objects were deleted only after a head without them was stored. A reserve file would not help in a bucket with a quota. The follower now deletes an expired base first, but for its manifest, when five writes in a row fail.
- An earlier base stood in for a damaged snapshot, but not for damaged history, which was read only after the base had been chosen.
- Each killed follower left its unfinished base until one was complete. Two followers under systemd would have taken over from each other every few seconds, and never completed a large one.

## Measurements

These are from `benchmarks/backup.sh` with one node that holds every shard, on two cores, with X25519 keys. The generator and the follower shared a third core, and the backup was on the node's disk.
The machine's other cores were overloaded throughout, so differences of a few percent are noise. Nothing was measured at 25 million peers or over a real network.

| 5,600 announces a second | follower paused | following |
| --- | --- | --- |
| 300,000 peers, µs of the node's CPU for each, in 7 s runs | 135, 140, 132, 157, 162, 165 | 137, 150, 153, 156, 167, 175 |
| p99 in ms | 23, 31, 21, 39, 195, 27 | 24, 40, 24, 21, 23, 71 |
| 10 million peers, µs for each, in 15 s runs | 147, 148, 158 | 195, 145, 156 |
| p99 in ms | 18, 15, 16 | 359, 18, 29 |

The median pair differs by 5% at the small size, and by -1% at the large. A seventh small pair overlapped a base, and had 153 and 189 µs. One profile of 6 s put 1.3% of the node's samples in the tail and its route. The follower itself took about 3 µs for each announce.
The run with 359 ms was not traced; the node's memory fell by 2 GiB just after it, which suggests a collection. So "p99 unmoved" is not shown, and it is false during a base:
the first at 10 million peers took about 80 s for 755 MB, with p99 at 25 to 40 ms and 210 to 246 µs for each announce. At that rate a base is due about every 19 minutes.

A kill under load lost the last 0.6 s in one run, and 0.9 s in the other. With 10 million peers, 2 million torrents and 1.4 million announces since the base, `restore` took 30 s on two cores, and the node served 12 s later.

| `restore` of that backup on three cores | time | peak memory |
| --- | --- | --- |
| As first written | 29 s | 8.4 GiB |
| Snapshot buffers sized at once, and fewer groups loaded together | 27 s | 6.3 GiB |
| And collecting at 30% of growth | 28 s | 5.1 GiB |

In proportion, 25 million peers on four cores would serve after 50 to 90 s, depending on the age of the base, and need 13 GiB. That leaves out the download, and old history, which is read twice and imported one group at a time.

## One run at full size

One node of 4 cores on 0c111e8d held 25 million peers, took 14,000 plain announces a second, and was followed into a local folder. The kill lost 0.5 s. The restore took 41.9 s and 11 GiB, and the node served 17.6 s later. Restored totals were not compared.
An announce cost 80 to 118 µs with the follower paused, and 79 to 105 with it following. The first base took about 100 s, during which p99 rose from 10-14 ms to 14-24.
