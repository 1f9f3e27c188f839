# Reads wait for the outbox

**Problem.** After a restart, or beside a shard that was down, a member's totals lacked acknowledged announces and did not say so. [Holding back readiness](bugs/ready-before-the-totals.md) had broken two promises of availability.

| option | why not |
| --- | --- |
| Each torrent shard logs its time in each member shard | An idle cluster would sync 48 more entries a second, and a read would compare two machines' clocks. |
| Each read asks every torrent shard | Twelve queries and up to a second of waiting for every read. |
| **Each node watches with queries** | Built. |

A torrent shard can say which batch will carry the last usage that it has now. Once a member shard's cursor has reached that number, it has everything from before the question. A node asks once a second,
by its own monotonic clock, and a read waits only if that knowledge is over 4 s old. Five minutes after its last read a node asks every 15 s, which is 0.8 queries a second and no write.
The price is that the first read after such a pause waits for one delivery. A new leader also sends its second batch at once, which was not measured by itself.

Five real nodes, with 40 members announcing and six readers, one run each. A read is stale if it lacks an announce from over 5 s before, or from before the time that it states.

| | 2b0a0042 | now |
| --- | --- | --- |
| no fault | 0 of 1,729 stale | 0 of 2,049, with a p99 of 18 ms |
| all nodes killed and restarted, four times | 958 of 4,718 | 0 of 4,871 |
| two nodes down, three times | 736 of 5,176 answers | 0 of 3,326, of which 198 said `delayed` with a time |

**The read that was late 22 s after a restart** was on starved cores, and I did not reproduce it. A delivery needs a tick, a cut and the member shard's entry in turn, and nothing made a read wait for them.
Now a read waits or answers 503 whatever delays them.

**The stale peer change.** A reader of the peer changes makes passes, and one that changes behind it is sent by the next pass. But the last page of a pass said `more: false`, so a reader that then stopped kept a stale row.
It needs over a page of changes in one shard. That page now says `more`. `TestAReaderIsCurrentOnceThereIsNoMore` fails without the change. The tester's scripts are lost, so I cannot tell whether this was its case.

## The feed

The feed did not ask the watch. So while a member shard worked off a backlog, its pages had old totals and did not say so. The black-box run with a spill found that on busy machines.

| option | why not |
| --- | --- |
| Wait, and then answer 503, as a read of one member does | Rejected on paper. A site would be paid nothing for as long as an overload lasts. |
| Leave the late shard out, like one that is down | Rejected on paper. The same, for that shard's members. |
| Wait a second or two for each page | Rejected on paper. A reader would get one page in that time, just when most has changed. |
| **Send what there is, and say `delayed` with a time** | Built. |

The feed waits in at most 2 s of each minute. Without any wait, a site that reads every ten minutes would always be told `delayed` by a watch that had gone idle.

A watch kept its newest 16 marks, so its time stood still once a backlog was over 16 s long. Reads had answered 503 by then, so nothing had shown it. It now keeps the oldest.

A torrent shard counted as down once a question had been open for a second. So an overloaded one that had a leader could make a member's read go on with old totals, against the first promise.
That was found by reading. Now only a shard without a leader counts as down.

The black-box check ignored `delayed`. It now holds such a page to its `complete_through`, also during faults, and every other read to 5 s as before.

These runs with a spill had five nodes and their clients on three cores, beside other work.

| run | stale reads | other checks |
| --- | --- | --- |
| before | 1,266 of 45,721 | passed |
| 1 | 0 of 147,304 | passed |
| 2, beside the bridges' tests and then compilers | 0 of 201,547 | **failed**: 220 of 102,141 verdicts came after the minute that the test waits, and the restored cluster was late too |
| 3 | 0 of 68,918 | passed |
| 4 | 0 of 109,855 | passed |

Run 2 had no wrong verdict, but its windows were up to 69 s behind. In runs 3 and 4, finalization fell 30 and 48 s behind under load, and then caught up within 10 s. So run 2 most likely lacked processor time, which was not measured in that run.
In 356 samples of run 4 the finalizer waited for its shards 58% of the time, scored for 19%, and gave way to announces for 22%. It takes one page at a time, and gives way even when it is a minute late. Neither was changed.
