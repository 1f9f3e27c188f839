# Large deletions and writes

## Problem

With one node dead, every commit needs both disks. At 25 million peers, unlinking an old snapshot of 200 MB took 82 to 88 ms, and the log's syncs waited up to 48 ms. Nearly every slow second had a slow sync.
A backup that was downloaded to a node's disk was synced only at its end, and that stalled announces for 444 ms.

## Deleting

A trial that cut the file by 4 MiB every 25 ms took p99 from 80, 59 and 63 ms to 22, 46 and 24. But it would have cut a snapshot that was being sent.

| option | verdict |
| --- | --- |
| Cut the file under its name, and then delete it | No. A crash leaves a short snapshot or segment, which passes for damage. |
| Rename it into a folder of rubbish | No. That needs a sweep at each start, and older releases would not know the folder. |
| Count the readers in the node | No. It misses other processes, such as an operator's `cp`, and each kind of file needs its own count. |
| Pebble's `TargetByteDeletionRate` | No. It spaces whole tables out, and covers only the archive. |
| **Unlink at once, keep a descriptor, and cut that once a lease shows that nobody else has the file open** | Chosen. It is one wrapper of the file system, so it covers snapshots, log segments and Pebble's tables. |

A file with another hard link is left whole. So is one that still has a reader after 10 s, and that reader's close frees it at once. So do file systems without leases, and a disk with less than eight times the room that is held.

## Writing

Snapshots and Pebble's tables were already written back a megabyte at a time. A backup's download now is too.

## Figures

One thread wrote and synced 16 KiB every 2 ms, beside a file of 200 MB. Each cell is its longest sync in six alternating rounds on a quiet EPYC machine, in ms.

| beside | at once | paced |
| --- | --- | --- |
| Deleting the file | 4.7, 7.4, 15.6, 14.1, 18.3, 20.0 | 2.5, 1.1, 1.5, 1.5, 1.8, 1.3 |
| Writing and syncing it | 61, 58, 51, 53, 50, 56 | 1.9, 1.4, 3.3, 1.3, 1.3, 1.7 |

Two nodes of 2 cores, with the third dead, took 15,000 announces a second for 1.5 million peers with 60 s windows, on a shared machine. In one run, p99 was 16 to 39 ms in each of thirteen periods of ten seconds.
The worst had a backup of 124 MB to the nodes' disk. A backup of the largest site was not timed again.

The price is that room comes back at 160 MiB a second, or faster when more than 800 MiB wait. On a disk that other programs shared, single syncs still took 145 and 389 ms.
