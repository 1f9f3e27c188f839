# Cursors, counters and sequences that outlive a restore

Two faults ([J3](bugs/J3-salvage-across-a-split-drops-announces.md), [J4](bugs/J4-gaps-stall-totals-by-torrent.md)) had one shape: one side remembered a number, and a restore took the other side back. I listed every such number by reading the state of the three machines.

A number is safe in one of three ways. It follows the clock, it is tied to the cluster's epoch, or the restore sets both sides.

| number | its other side | across a split or uneven disks | across gaps | test |
|---|---|---|---|---|
| A route's batch number | The ledger's cursor | The salvage sets both. Cursors of lost shards are deleted (J3). | An empty batch stands in for a lost one | `TestASalvageAcrossSplitsCountsEveryLaterByteOnce`, `TestSalvageIsExactWhereverTheLogsEnd`, `TestDeliveriesGoOnPastSpilledBatchesThatABackupHasLost` |
| The batch that a child's first waits for | The cursor for its parent | A parent from before the split is refused | In the snapshot | `TestEveryMomentOfASplitRestoresExactly`, `TestSalvageRecoversChildrenThatNoDiskHadSaved` |
| Shelved rows | The findings that were taken | `RowsTaken` | An empty row stands in | `shelf_test.go` in `core/outbox` |
| Clients' counters | The ledger's totals | Forgotten, or netted against a surplus, now also for a lost child | In the snapshot | The first test above, `TestSalvageCountsNoUploadTwice` |
| The batches that a surplus awaits | Cursors | Reset | Reset | `ahead_test.go` in `core/ledger` |
| The start of totals by torrent | Readers' highest values | Kept | Begun anew (J4) | `TestTotalsByTorrentBeginAnewOnlyWhereARestoreHasLostTheirRows` |
| Feed positions | Readers' and webhooks' cursors | They follow the clock, and a cursor of another epoch is rewound | The same | `feed_test.go` in `core/ledger` |
| Tickets and unlistings | The shards' fences | They follow the clock | In the snapshot | By reading |
| The policy's revision, and witness machines' ids | The shards' policies | The directory catches up | In the snapshot | `TestRestoreGivesAnOldDirectoryTheShardsPolicy` |
| The length of a member's history | The directory's copy of its standing | Tied to the epoch | In the snapshot | `TestSalvageNamesMembersWhoseDecisionsAreLost` |
| Epochs of download slots | The homes' censuses | Censuses are dropped | The same | By reading |
| Batches that were held for a file | The ledger's cursor | Offered again. A held shard does not split. | They have an entry of their own, and else an empty batch stands in | `TestRestoreNeitherLosesNorRepeats`, `TestAFileWithDamagedHistoryKeepsItsTotals` |
| Rows of a full inbox | Their stand-ins, and the log's later pages | A checksum tells a row from another of its number | An empty row stands in | `inbox_rows_test.go` in `core/ledger` |
| Leases on an outbox | A backup that has ended | Ended | Ended | By reading |

## What is left

These were only read. None loses a byte of a total.

- **Trials' numbers.** If a member shard's copy is behind, it gives a number again. The torrent shard declines that, and the trial counts as missing.
- **Price revisions.** If the directory's copy is behind, bytes may name an edit that it lacks, and a later edit gets that number. A repricing of that later edit would take those bytes along.
- **Rows of free copies and bills** lie only in the archive. After a gap a pair may use its free copies again, and a repricing misses the lost bills.
- **Events and transfers that a reader had not read** are lost with their part of the history. The page says `restored`, but not `gap`.
