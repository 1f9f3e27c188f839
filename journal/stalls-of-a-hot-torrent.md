# What holds up a torrent of 200,000 peers

The target is 60,000 announces a second on one torrent at a p99 of 50 ms, while its windows fall due. **It is still missed.** [A later entry](a-hot-torrent-traced.md) removes most of the stalls below.

## Where the leader's shard spends its time

These are two single profiles of 40 s on a shared Xeon, with nodes of 2 cores at 30,000 announces a second. The second has [the changes for an aged shard](an-aged-shard.md), and huge pages, which were not kept.

| µs for an announce | before | after |
| --- | --- | --- |
| The reply | 4.2 | 2.7 |
| Drawing neighbours for stalled leechers | 2.2 | 2.2 |
| The preview | 1.9 | 1.4 |
| Witnesses' reports | 1.3 | 0.3 |
| All of applying and previewing | 18.5 | 14.2 |

Peer lists and the coding of records were not taken off the shard's core. A list needs a view that holds still, so its 64 contacts must be gathered there, which is half of the reply. The rest is a tenth of the shard's time, and moving it would add a step to every reply.

## The stalls

A build that logged each long call of the shard found these, in the second run.

| call | held the shard for | what was done |
| --- | --- | --- |
| Each tick and witness's report while a window was due, in the first run | about 5 ms, many times a second | Pages of claims have bounds. |
| Reading back one row of shelved findings, 556 times | 25 to 61 ms | The archive's reads now pass over blocks of other kinds, such as the window's inputs. |
| A seal | 25 to 36 ms | Its further walks over the claims use the bounds too. Two walks over the records remain. |
| Accepting a chunk of the result | up to 26 ms | The scorer's state gets its room at once. The last chunk still copies the inputs into the archive. |
| Shelving a window's findings | up to 39 ms | Nothing yet. A patch, which has since landed, reused its buffer. |
| A snapshot's capture just after a seal | not seen; by the code, most of a second | Nothing yet. That patch encodes the inputs only at their turn, which makes the wait rarer. It passed the tests of lazy snapshots, and was not timed. |

Only the first change was timed. None of these calls was made incremental. A snapshot still copies the storm's nodes at once, which are 19 MB, and a sweep that drops a record still rebuilds the swarm's lists and index.

## On nodes of 4 cores

These ran alternately on an EPYC, beside another cluster and a benchmark on its other cores. Windows and the interval were 10 s, so that a storm's windows fell due within 39 s. That makes seals half as frequent again as in the usual benchmark.
The later build had huge pages, and came before the change to the scorer's state. Totals were not checked, since a time limit ended each run. A first pair of runs on a contended host failed far worse with either build.

| 60,000 a second | before | after |
| --- | --- | --- |
| Told to try again, of 2.3 million, in two runs | 121,000 and 100,000 | 12,600 and 15,300 |
| p50 in each 13 s, ms | 46, 50, 70; 25, 21, 52 | 22, 24, 23; 21, 19, 25 |
| p99 likewise, with a dash if over 1% were refused | –, –, –; –, 78, – | 145, 116, 158; 82, 153, – |

So the shard now keeps up between stalls, and recovers too slowly from them. Which stalls those were was not traced on that machine.
Scoring took a further 11 s of the leader's CPU in those 40 s on the Xeon, a third of it in `bymember.Index`.
