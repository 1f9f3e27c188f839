# Mending from a backup, and trusting one

## History that no node has

A [prototype](bugs/R03-R07-lost-history-stops-a-salvage.md) had filled such a gap from a backup. What remained was to get the history to the node, and to know that it is of the same log.

| option | result |
| --- | --- |
| A route that takes the history | Not built. The API reads a whole body before it acts, and history can be gigabytes. A keyed write also needs the directory's history, which may be the part that is lost. |
| **The command leaves one export in the data directory** | Chosen. It joins the backup's parts in `$TMPDIR`, and the node answers by deleting the file or leaving a reason. |

The node compares epochs, so a backup file now names its own if it differs from the cluster's id. An earlier release's file counts as that of a cluster that was never restored. A salvaged file is refused, since it may hold entries that were never committed.
A continuous backup is replayed to its last moment, without the changes that a restore makes. A backup from the lost side of a fork, as after a false vouch, is not told apart.

## A salvage without a member shard's history

That history says which windows were judged. Without it, a torrent shard whose copy was older judged one again: 42 verdicts for 41 in `TestSalvageJudgesEachWindowOnce`.
A member's first surviving step bounds the time of its lost ones. Its findings in windows that had ended by then are dropped, and bytes that were not judged after all are held.

One entry for all of a member's torrents would have been smaller, but changes what a snapshot means and what a split keeps. So the salvage lists each pending swarm's claimants and peers.
A finding that only releases the earlier upload of a member who has left the swarm is not covered.

## Unsigned backups, and those that were taken back

A key file without a signing key checked nothing, and now needs `--allow-unsigned`.
Demanding `--lost-at` of every restore had been withdrawn once, since it broke the documented steps. It now defaults to the present. A backup that ends within a minute of now cannot have been taken back by more, so only a later restore is asked.

## Buckets

Ceph answers 403 for a missing object if the key may list only its prefix. A listing of that name now settles it.

R2 and Google's store take one write a second to a name. Rounds began a second apart, so any jitter broke that: behind a stand-in, 212 of 387 writes were refused.
A head now waits until a second after the last one's end, and the next round is timed to be ready just then. Waiting a second between rounds would have added each round's length to the lag. Folders are not paced.
