# A hybrid counted twice once its first hash was deleted

**Found by** the second tester of the clients and connectors.

**How it showed.** A site had registered both hashes, and deleted the first as the duplicate. Stock libtorrent's 8.4 MB were claimed and charged as 16.6.

**Cause.** The second hash's row is served while the hybrid is deleted, and the refused announces of a deleted torrent still count.

**Fix.** They do not count for a hybrid whose second hash has a row that is served, or that was deleted later. The first fix asked only whether it had a row. The tester of that change showed that this lost the last reports of a torrent whose duplicate had been deleted long before. The next tester showed that both hashes then counted, so exactly one of the two now does. That leaves out up to an interval before the second hash's first counted announce, none of which was acknowledged.

**Open until [level 4](../hybrid-turns.md).** A client that knows only the first hash lost its last report while the second is served. Its request equals that of a client which announces both, and the two hashes are in different shards. [Counting one more report](../last-counting-attempts.md) was tried, and counted the other kind of client too high.

**Test.** `TestAHybridsLastReportsCountUnderTheHashThatWasDeletedLast`, a known bug beside it, and `TestADeletedHybridCountsUnderOneHash`.

**A second hash that was served again recounted bytes.** If it was served before the tracker knew the hybrid, its old record was the base, so the bytes in between counted twice. The tester of the second fix found it. A second upload of the first hash did the same.
Now an announce says when its hash took over from the other, and a peer's first announce since then is a new base. That can leave out up to an interval.
The tests are `TestASecondHashThatIsServedAgainRecountsNothing` in `internal/api` and `TestAHybridsHashesTakeTurnsWithoutRecounting` in `internal/core/torrent`.
