# Two partial histories were not joined

**Found by** the tests of damage.

**How it showed.** One node lost its disk, a second found damage in old history, and the third was behind. The second could not bring the third up to date, nor the third fill the second's gap.

**Cause.** A gap was filled whole from one source, or not at all.

**Fix.** When fetching has failed, the node searches for the earliest entry after which its damaged archive can be read, and takes that part. Its gap then ends there. That is enough to
send a snapshot to a replica which has the earlier part, and it fetches the rest from that one. No message between nodes changes.

**What is left.** If the damaged block has an entry that the third node has not applied, no copy of it is left. The same goes for the one block of a table that holds the shard's mark, which every export reads.

**Why that stays.** Two clusters that differ only in that entry are the same once the block is spoilt, the second disk is lost, and the log has been compacted past it. So nothing can give it back.
Going on with a hole was rejected: the block's keys are lost with it, so any read of that shard's history might silently lack a verdict, against promise 4.
The test changes one bit, which a search could find, but that mends no bad sector. `TestKnownBugHistoryWithNoSoundCopyIsNeverMended` stays.

**Cost.** Up to 30 partial reads of the damaged archive, once for each shard that cannot be fetched.

**Test.** `TestTwoPartialHistoriesAreJoined` in `internal/cluster`.
