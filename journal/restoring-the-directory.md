# Restoring the directory

## The problem

After a power cut, [twelve machines](largest-site-on-machines.md) with 20 million torrents were silent for 26 s, and about 21 of those were the directory's restore. Every node has every torrent, and serves nothing without them.

`BenchmarkRestore` now restores as a start does: from a stream, into new memory, with 400,000 members and 5 million torrents. A row took about 60 ns to decode, 45 to pack and to unpack again as a check, and 30 to index.
By itself 20 million thus take about 4.5 s. The rest of the 21 probably went to other goroutines and to the hosts.

## Options

| option | verdict |
| --- | --- |
| Store the packed pages and the index, and read them back | Not built. It changes every digest, and whether a row is wide depends on its past, so equal directories would need a pass to give equal bytes. The snapshot would grow from about 50 bytes a torrent to 60. |
| Decode on several cores | Not built. Rows have no fixed length, so one core must first find their bounds, and the core package has no goroutines. A start already fills all cores. |
| **Take the usual row from its bytes straight to its packed form** | Kept. It is a second decoder, so any other row and every error is left to the first, and a test compares the two on sound and spoiled rows. |
| **List each part of an index in its own slots** | Kept. It saves 12 bytes a row of memory that was touched once. The members' two indexes no longer grow row by row. |
| **Leave the stream's buffer to the names** | Kept. It saves a copy of 260 MB that Go could not interrupt. |
| Hold followers' loads back until the directory is restored | Not built. It would leave cores idle, and by a rough estimate would gain under 2 s. It was not measured. |

## Figures

    go test ./internal/core/directory -run - -bench BenchmarkRestore -benchtime 2x

Two cores of a shared EPYC machine ran the builds in turn. The first two changes were timed together. The third touches only the last row, which was 852 ms in one run without it. It allocates 259 MB less.

| | before, ms | after, ms | allocated, MB |
| --- | --- | --- | --- |
| Without names | 1,094, 1,140, 1,131 | 613, 606, 661 | 446, and then 344 |
| With a name for each torrent | 1,298, 1,409, 1,439 | 811, 803, 849 | 1,030, and then 668 |

With `-restore-torrents 20000000` and no names it now takes 2.5 s. No cluster of that size was run again.

Touching the 300 MB that remain would take about 0.2 s, so this is three times the floor. Varints are the largest part, at about 40 ns a row, since each must end before the next is found.

## What a restart then shows

Three nodes of 3 cores held 7.5 million peers. With short logs a node was ready in 1.0 s, and all three in 1.2 to 1.7.
The earlier build, just after the peers had joined at 117,000 a second, took 4.6 and 6.4 s, and three quarters of the profile was applying the log. That is the price of [snapshots 40 s apart](what-replication-costs.md), and was left.

## Wrong guesses

- I expected the direct decoder to take 25 ns a row. It takes about 75, with its page faults.
