# N6: one damaged or expired history object leaves nothing to restore

**Found by.** The testers of backups and of faults from public reports.

**How it showed.** With one bit flipped in a `.history` object, or after a store's rule had expired one, `restore --allow-gaps` failed although every snapshot and segment was sound.

**Cause.** An unreadable part failed its base, and all bases share their oldest parts. Parts were reused for a week, whatever the retention.

**Fix.** A damaged part counts as lacking history, in a continuous backup and in a file alike. The check names it and the restore leaves it out whole. A base without the damage is still preferred. Parts are now reused for half the retention, or 12 hours if that is longer, so a rule at twice the retention, and at least two days, takes nothing that is needed.

A lost part also held deletions, so rows that it had deleted from earlier parts come back. It may hold batches that had spilled while a member shard was down, and every later batch would have waited for those for good. So a restore notes which batches were spilled, and an empty one stands in for any that is missing. The usage and findings in such a batch are lost.

**Test.** `TestHistoryThatEveryBaseSharesCanBeLostWithoutTheTotals`, `TestAFileWithDamagedHistoryKeepsItsTotals`, `TestDeliveriesGoOnPastSpilledBatchesThatABackupHasLost`.

**Cost.** By default the whole history is copied every 3.5 days, where it was every 7.
