# Twenty-five million peers

## The problem

The largest site had only been extrapolated. One node took `bench --largest-site 1 --rate 14000,14000`, with default periods and the generator on the same four cores. No total was wrong.
It had 5,335 MiB live and 7,933 MiB resident. A restart took 36.7 s, and a backup 101 s with 5,238 MiB in the command. These are single runs.

| live heap | MiB |
| --- | --- |
| Packed swarms | 3,210 |
| Unpacked swarms, of which 430,000 waited for a window | 1,050 |
| The directory | 465 |
| Rows and their index | 318 |
| The Raft log | 139, and 544 while peers joined |

A dump of the snapshot showed that two fifths of an account's bytes were zeros. A time that was not set took six bytes, as its distance from the present.

## Options

| option | verdict |
| --- | --- |
| A table of each member's address, client and passkey | Not built. It saves about 18 bytes a peer, but a packed swarm would no longer be its snapshot's bytes. |
| Run-length coding of an account | Not built. A decoded account points into its bytes, so each would need a buffer. |
| **One bit for each usual amount** (`SetSparse`), and one for a record's rare fields | Chosen. |
| Leaving the two dashes out of a peer id | Built and taken out. Tests of erasure search stored bytes for the id, and would have found nothing either way. |
| **Packing swarms with leechers or an open window** | Chosen. The schedule holds rows in place of pointers. Swarms with free downloads stay unpacked, since each survey reads their claims. |
| **Checking a backup as it streams past** | Chosen. The check also took over the decoding of every account, which was 53% of a restore. |

## Results

    go test ./internal/core/torrent -run - -bench LargestSite -largest-peers 400000

| each on top of the last | heap, bytes a peer |
| --- | --- |
| Before | 215 |
| Sparse records, and slots in steps of 16 bytes | 173 |
| Packing waiting swarms, and calling a swarm busy from 8 announces, not 4 | 165 |

Both later rows still lacked the dashes, which add 2. That benchmark has only seeders, so its last step shows the second change alone. The machine was overloaded, so its times said nothing.

A second run at full size was cut short at 15.25 million peers, so its totals were not checked. It had 3.06 GiB live and 4.06 GiB resident, where the first had 3.73 GiB live at 13.1 million.
Its backup took 48.7 s and 290 MiB, and its restart 18.7 s. So only the backup's memory is within its target, at that size.

That suggests 4.1 GiB live at 25 million, and 5.5 resident. Capping garbage at 512 MiB should bring that under 5, but was not tried.
Two thirds of a backup's time is the copy, which a node of four cores makes one group at a time.
