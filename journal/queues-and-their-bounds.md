# Queues and holds in replicated state, and their bounds

Every replica applies the same log, so a queue without a bound takes all of them past a hard limit together ([J25](bugs/J25-a-backup-fills-memory.md)). A bound that changes a result is no better ([J61](bugs/J61-a-full-inbox-judges-out-of-order.md)).

I read the outbox and the inbox whole. For the other rows I took the limits from the machines' state and constants, and did not try to pass them. Tables that grow with members, torrents or peers are the state itself, and admission bounds those.

| queue or hold | bound in memory | beyond it |
|---|---|---|
| Batches that a backup holds | None stays | In the archive (new). The hold lasts a minute past its last renewal, and about 30 minutes at most. |
| Usage for one member shard | 32,768 after a failure, and 65,536 in any case (new): 7 MiB | In the archive |
| Sightings of passkeys, waiting or held | One for each member and queue | They never go to disk ([L19](bugs/L19-an-erased-address-stays-in-spilled-usage.md)) |
| Findings for one member shard | 4,096 after a failure, and 32,768 in any case | On the shelf, in the archive |
| Sealed batches | One run of 16. A split seals what waits. | One stands for each run on disk |
| Outages for the feed | One for each gap of 5 s while the first member shard is down | |
| The inbox | 262,144 findings, about 50 MiB | In the archive (new), with 88 bytes in memory for 512 |
| Findings that are put off | 65,536, and a number for each member | The same (new) |
| Cached rows of free copies | One for each pair that a waiting finding names | |
| Leases | 16 | Refused |
| Fences | 2^20 steps, 32 MB | Older tickets are refused |
| Intents, outcomes, unlistings | 10,000, 250,000 and 4,096 | The oldest are dropped or archived |
| Previews of releases, open draws, concerns | 10,000, 32,768 and 16,384 | Each has its own rule |
| Spent tokens, tombstones, expected downloads | 4,096, 8,192 and 16,384 | Each has its own rule |
| Claims of windows that are not finalized | Admission refuses periodic announces | **A `stopped` still adds one.** Not mended: sealing reads the claims in a command, so they cannot simply go to the archive. |

The bounds count items. A usage has a fixed size, and a finding has one that its lists bound.

## A full inbox: the options

None but the last was built.

| option | why not |
|---|---|
| Refuse later findings at their sources | A refused batch holds up the usage behind it, so totals would stand still for as long as a turn waits, which can be days. And one window may be larger than the inbox. |
| Judge up to the least finding that any shard still owes | Shards seal their windows in no order, and no command may depend on that. |
| A row for each finding, sorted by the archive | A query would have to agree with arrivals that come before its command. |
| **Sorted rows, each with a stand-in in the heap** | Chosen. Every question about which windows wait, and since when, works on stand-ins unchanged. |

I first meant to store the whole heap at once. That is some 300 ms in one command, for which the shard's reads wait, so it takes an eighth from the heap's leaves. The findings that stay are copied then, or they would pin the slabs of those that left.
