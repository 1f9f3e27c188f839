# A snatch without bytes that a restore loses is written twice

**Found by** the tester of the changes to the bridges, by reading. It was shown on the books of the bridge, not on a site.

**How it shows.** The restored cluster finds the snatch again, and the bridge passes it on. The member must have no older transfer that is sent again.

**Cause.** The bridge finds what a restore has lost by the member's totals, which hold no snatches.

**Fix.** A snatch without bytes that was written at just the restored totals is taken for lost, so the next one on that torrent is not written.

**Cost.** If the backup did have it, a true second snatch of that torrent by that member was left out, until [totals by torrent](../repeats-after-a-restore.md) told the two apart.

**Test.** `TestASnatchWithoutBytesThatARestoreLosesIsWrittenOnce` in `internal/bridge`.
