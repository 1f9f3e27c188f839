# After a restore with gaps, totals by torrent stand still

**Found by** the tester of the operator's tools.

**How it showed.** One history object was lost. `pair_totals` began again from zero under the same `since`, so a reader that keeps the highest had 100 MiB where 160 is right.

**Cause.** Those totals are sums of rows in the archive, and the restore left their start as it was.

**Fix.** A restore counts the rows that it has really written, and begins the totals anew if the ledger knows of more. The check's own inventory would not do, since it has seen the keys of a part that fails its checksum only at the end and is then left out.

My first plan was to give `since` the backup's moment. A bridge that has read on in the lost cluster takes a start before its last transfer for an older one, and swallows the bytes again. The founders cannot agree on the present, so the first rise in the restored cluster dates the totals.

**Cost.** A restore reads those rows once more. A reader that was ahead of the backup has to cap the first rises by `member_totals`. By reading, the bridges get the same from their log of transfers.

**Tests.** `TestTotalsByTorrentBeginAnewOnlyWhereARestoreHasLostTheirRows` in `internal/backup`.
