# What an announce does besides counting bytes

These choices were made by reasoning about orders of events, and checked with tests that force each order. The options that lost were not built, so they have no numbers.

## Order

An announce and an unlisting leave the directory by different ways, and either can overtake the other.

| option | why not, or why |
| --- | --- |
| Refuse any announce from a copy older than the shard's last unlisting | Every ban would refuse everybody for a moment. |
| Refuse an overtaken announce | Most clients never resend `stopped`, so its bytes would be lost. |
| Treat it as refused but counted | An unknown peer would get no record, though its client sees an acknowledgement. It would also unlist a peer that a later announce had listed. |
| **Apply it as if it had come before the unlisting** | Chosen. It counts, makes its record and lists nobody. If its peer is listed, that can only be by a later announce, so it leaves the listing alone. |

The announce names the latest unlisting of its own member or torrent, not the copy's latest. That is almost always zero, which takes one byte, and it lets the
shard see that it is itself behind on just this member. A fence is kept for a grace and ten minutes, since no older announce gets a place in the log. Keeping fences
for good would bar a member for good after a restore whose directory is a moment older than its shards.

A record keeps hashes of its last two passkeys. Numbering each member's passkeys would be exact, but needs a new field in every member and in the messages that carry one.

## Seeding time

The first idea was one mark for each member, up to which it has been paid. That loses time: if a brief seeder is paid for seconds 10 to 11, a steady one that then
reports seconds 0 to 30 gets 19 and not 29. A list of paid periods is exact but unbounded. It turned out that each listed seeder needs only the paid total since
its own last announce, and that one payment updates those totals exactly. That takes four bytes.

## Tokens

Having the reply tell the front end to end the token loses the end whenever the reply is lost, and leaves the token working until the directory has heard. So the shard
overrides a spent grant itself, and its leader tells the directory until that confirms. Each grant has a number, so a token that is granted just after a snatch survives it.

Held bytes could keep their multipliers inside the counter, which knows what it holds. But it holds bytes in five or six ways, and each would need the change. The shard
instead compares what an announce counted with how far its counters rose. That can misjudge which multiplier applies in a history that is ambiguous anyway, and never how much counts.

## Multipliers

A new unit for every multiplier would need a branch on the level in each of four formats, one of which has no level at hand. A second field for the remainder would have to be
copied and compared everywhere. `model.Percent` keeps the whole percentage in its low 16 bits and the remaining millionths above, so old bytes mean what they did. The price
is that two of them cannot be ordered with `<`.

## Slots

| option | why not, or why |
| --- | --- |
| List first, count afterwards, and withdraw if over | Both racers withdraw. A node that dies in between leaves a download listed for good. |
| A lock with a lease | It serializes all of a member's starts, also when there are slots to spare. |
| Keep each member's downloads in one shard | Every stop and lapse would have to reach that shard too. |
| **A queue of reservations in one shard** | Chosen. An earlier start is in the queue or in the count, so none is missed. One that is in both only makes the later start count again. |

A reservation never causes a final refusal. Only listed torrents do.

## Cost

In `BenchmarkAnnounce` the heap grew from 204 to 215 bytes a peer. Three runs of each build on a busy machine gave a follower 4.2 to 4.4 µs an announce before
and 3.8 to 6.1 after, so any cost in time is below that noise.
