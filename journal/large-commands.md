# Large commands travel in fragments

**The problem.** All groups share one connection between two nodes. On links of 100 Mbit/s a torrent file of 15 MiB held it for over a second at each hop, which caused
8 to 10 elections and stalls of 2.8 to 4.2 s in other shards. Real torrents have 24 MB, so the limit had to rise, not fall.

| option | why not, or why |
| --- | --- |
| Commands that upload a file part by part | It mends one command. A witness report on 50,000 peers, or the priors of a storm's window, is also megabytes, and cannot be cut by its meaning. |
| Interleave large frames on the link | It needs no replicated state. But later appends would overtake the large one and be rejected, and the link's protocol would need negotiating. |
| Fragments in the log, put together by the state machine | Chosen. It works for any command, which still takes effect whole or not at all. HashiCorp's go-raftchunking does the same. |

Only the last was built. Its price is that incomplete commands are replicated state: they are in snapshots, bounded at 130 MiB for a group, and dropped after a minute of silence.
Fragments go one at a time, at most two commands for a group at once, so an upload takes a round trip for each 256 KiB.

On the same links, in one run of `TestALargeCommandDoesNotStopOtherShards`, the 15 MiB took 1.3 s and caused no election. The slowest command of another shard took 42 ms.

**A wrong guess.** We took reads of the directory for local, since every node has a copy. Queries go to the leader, so a witness fetching a 24 MB file would have held
the same link with the reply. Files are therefore stored and read in parts of 256 KiB too.
