# A full inbox judges claims in the order of delivery

**Found by** the tester of large state.

**How it showed.** One window brought one member shard 380,000 findings. Of 2,000 members, 543 to 825 were judged out of order, and equal claims had different verdicts.

**Cause.** From 262,144 findings on, a turn waited for no shard. That was the inbox's only bound.

**Fix.** From feature level 7 a full inbox moves 32,768 findings to rows of the archive, and merges them back as their turn comes. Those that are put off for a shard that is down go the same way. [The list of queues](../queues-and-their-bounds.md) has the designs that lost.

**Cost.** Nothing below the limit. Above it a finding passes through the log a second time, and stays on disk for one to two weeks.

**Tests.** `TestAFullInboxJudgesAsOneWithRoomDoes`, `TestStoredFindingsAreSeenByRestoresAndExpireAfterTheirTurn` and `TestJudgingGoesOnPastRowsThatARestoreHasLost` in `core/ledger`.
