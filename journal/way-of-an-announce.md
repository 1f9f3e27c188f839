# The way of an announce at level 4

## Problem

At level 3 one announce went back and forth among 31 files. `updateAmong` patched a claim's start and its multiplier in five places, the chain of tracker ids travelled
in the shard's scratch memory, and 1,400 lines moved guesses between the records of one Transmission's peer ids. Each fix of the counter needed another there.

## Four stages

An announce is now identified, counted, priced and recorded, and each stage returns a value. The rules of levels 1 to 3 are methods of their own type, `level3`, which
wraps the shard. So they keep their names and their text, and no function of the new way can call one by accident. The recorded logs of level 3 gave the same digests after the move.

| question | options | chosen |
| --- | --- | --- |
| Transmission's peer ids | A record for each id, kept in step, as before. Or one record for each `key`. | One record, which bears the latest id. Readers of peer changes are told that the last one has ended. The files for chains, tiers and succession are not needed. |
| Other clients that change their id and keep their totals | Aliases, as before. Or a match by key and endpoint. Or by the echoed id. | None. A match that depends on the order of arrival can send one request to two records, and aliases need the cold log to hold them. No measured client does this. One that draws an id for each announce now counts nothing. |
| A record's format | More fields in the fixed part, or one string of bytes. | One string, with a bit for each rare part. In a snapshot an idle seeder takes 109 bytes and a busy one 133, fixed part included. |
| An overdue announce | Refuse it whenever the member was heard since, as before. | Count it twice on copies of the record, with its wait and without. Refuse it only if the wait would lose bytes, or if it does not follow what was heard. The second of two overdue announces now counts. |

## The quota

Level 3 let peer ids take turns with one record past a member's quota, and kept their marks as notes in its history. The new counter has no history to hide notes in.

- One record could hold the facts of several clients. That counts their highest and not their sum, and it counts twice if a client ever moves to another record.
- **Chosen:** forget the ended record, and keep a tag of four bytes in its swarm. A request with such a tag may be a replay, so it counts only from a receipt that comes back.
  A record that has counted nothing needs no tag, and that is most of a seedbox's.
- With 72 tags for a member, a test of 2,000 deaf restarts counted 22% of its bytes, because every new id was then in doubt. With 4,096 it is exact.
- At first a forgotten client with `seq` was counted afresh, and 7.3 GB counted for 3.2. It gets no receipts, so it is now refused.
- A replayed start of a forgotten id took the live client's place at its endpoint, and that client was then forgotten in turn. Now it takes no place, and it is the first to go.
  Before that last rule the deaf clients of `TestRestartsFarPastTheQuotaCountOnce` lost 12%, and with it nothing.
- Live clients that have filled the whole share took turns before. Now the further one is refused, so that the others lose nothing.

Past the tags, clients that echo lose 1% in that test, and deaf ones that follow no redirect count nothing for a horizon.

## Wrong guesses

- The debt for peer lists was read after the record had been placed. A new peer id had then wiped it, and harvested 1,991 of 2,000 addresses.
- We expected an overdue announce to need no check any more. A client that brings nothing back is still counted by the grace, so it does.
