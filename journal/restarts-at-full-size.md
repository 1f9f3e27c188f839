# Restarts at full size

This adds to [what a restart loads](restarts.md).

## The problem

On [separate machines](largest-site-on-machines.md), a node with 25 million peers restarted in 10 to 19 s, where the target is 6. It then had 4.2 GiB live where it had had 3.0. A profile and the machine's counters showed where one restart of 15.3 s went.

| | |
| --- | --- |
| Reading 2 GB of log on one core, before the node linked to the others | 5 s |
| The directory, on one core | 3.7 s, of which 2.6 grew its index row by row |
| The kernel, with its page faults, and the tunnel | about 1 of 4 cores throughout |
| Snapshots' buffers in a `sync.Pool`, which keeps them for two collections | 1,233 MiB |

Without fresh pages, `BenchmarkLargestSite` restores all twelve shards' worth in 4 s of CPU. On these machines that work took 8 to 9 s in the first eight seconds alone, and its largest part was copying into new memory. So what a restart can save is mostly memory that it touches.

## Options

| option | by itself | verdict |
| --- | --- | --- |
| **Pass over the log's spare segments** | After a peak they can be most of the log. Not timed alone. | Kept |
| **Fill the directory's index one part at a time** | `BenchmarkRestore`: 2.10 s became 1.08, on a shared machine | Kept |
| Free the buffers with the last load | After a power cut a node's heap was 3.2 GiB. With the two above, the silence fell from 26.5 s to 9.2, on different machines | Built, and replaced by the next |
| **Decode a snapshot as it is read, 256 kB at a time** | No buffer at all, so 1.1 GiB less is touched. With all of the above, 7.5, 8.6 and 6.9 s, and 20.6 on a starved host | Kept |
| Huge pages for the heap of a start | Touching 1 GiB took 0.45 to 0.67 s in small pages. In huge ones it took 1.4 to 2.5 s, and 0.1 if they had just been freed | Rejected. The host seems to take free huge blocks back. |
| `MADV_POPULATE_WRITE` | 0.3 to 0.5 s for the same | Not built. It gains a quarter, and the core makes no system call. |

A stream reuses its memory only at `Coder.Advance`, which a shard calls between two swarms. The danger is code that compares two of a Coder's `Buffer`s to find what it has just decoded, which a refill would silently spoil.
So `Buffer` on a stream fetches all the rest, which is right and merely costs memory, and `codec.Verbatim` is the cheap way. The tests' usual restarts now use chunks of a few hundred bytes.

Damage may now be found halfway through a restore. A shard is decoded into a fresh one, and the rest of the file is read before any error is reported, so damage never passes for an unknown format.

## Sending and receiving

A leader held each snapshot that it sent in memory, and reached 5,983 MiB. zstd took 19% of its CPU for a minute. It now copies from the file, and leaves out entropy coding from 32 MiB, as backups do. Its peak was then 4,945 to 5,485 MiB, over all steps.
The return took 23 to 27 s, against 25 and 38, which these hosts cannot tell apart. The stream is unchanged, so it needs no feature level. Sending the file as it lies would save the rest of the packing, but needs one, and was not built.

With 20 million torrents, a starved node went silent twice while it received the directory. Each time its links were dropped and the transfer began again, so it served nothing for about three minutes.
The likely cause is the buffer that grew to hundreds of megabytes: Go cannot interrupt that copy, and a collection that begins meanwhile stops every other goroutine. In a profile at 25 million, that growth took 1.7 s in 8. The receiver now gathers pieces of 256 kB. The stall was not reproduced before or after.

## Wrong guesses

- The extra gigabyte was thought to be the log or the swarms. One heap profile named the pool.
- I asked for huge pages before I had timed them.
