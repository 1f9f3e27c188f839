# After a restore, paid upload that was lost swallows new upload

**Found by** the second tester of clients and connectors.

**How it showed.** A member was paid 12 MiB that a restore lost, and then 8 MiB on another torrent never reached its total.

**Cause.** The bridge kept one highest total for each member.

**Fix.** It also keeps each member's total as of its last transfer, and raises that by what the totals by torrent show to be new. The site gets the higher of the two. The rise is never more than the transfer's own, and the figure falls back to the ledger's whenever the totals by torrent have begun anew, so nothing is paid twice.

**Cost.** One more row is read and written for each member of a page. New upload on the very torrent whose upload was lost is still taken for a recount, and so is any in `examples/own_site.py`, which reads no transfers. Download keeps its one highest total, since a download across a restore is free.

**Tests.** `TestUploadThatARestoreLostSwallowsNoneOnAnotherTorrent`.

## What is still open

New upload on the torrent whose upload was lost comes off that loss. The feed alone cannot mend that: a client that goes on with its run and one that stopped and began another give the same transfer, and only the second is new. These ways were weighed, and none was built.

| way | why not |
|---|---|
| Take all for new if the site saw the pair's peers stop | A client that resumes with its counters is counted again from the backup's, and would be paid twice. |
| Take all for new from three days after the restore | It comes after most of the upload that it is for. Held bytes that are released again would be paid twice. |
| Take the rise between two of a peer's rows after the restore for new | It needs a table by peer, and the order of two streams that stop at different moments. It gives claims, and the site pays awards. |
| Have the torrent shard mark the claim that spans the restore | This is the one that can be exact. The mark must pass through usage, verdicts and the totals by torrent, which changes three encodings. |

The example would need the feed of transfers, a table by torrent and [the floor](L34-backup-from-before-the-move-counts-twice.md), without which the bridge's own fix could pay twice. In both cases the site has at least the restored cluster's total. `TestKnownBugUploadThatARestoreLostSwallowsNewUploadOnItsTorrent` and `TestKnownBugTheExampleLetsLostUploadSwallowNewUploadOnAnyTorrent` show them.

## L32: this fix paid twice after an older dump

**Found by** the tester of the bridges' fixes, on all three sites.

**How it showed.** A dump from under the bridge of 0.7.0 was loaded after the upgrade, and members got 200 MiB for 100.

**Cause.** That dump lacks `lanternhold_awards`, so the table stayed while the cursor went back, and each repeated transfer was added to it.

**Fix.** A mark, which does go back with the dump, says that the five new tables belong to the others. A bridge that finds none empties them.

**Test.** `TestADumpThatLacksSomeOfTheBridgesTablesIsPaidOnce`.
