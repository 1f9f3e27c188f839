# N550: a download that began and finished in the time that a restore lost made no snatch

**Superseded in part.** For its cost, see [snatches after a restore](../free-across-a-restore.md#snatches).

**Found by** a developer, with the connectors' load under faults, on seeds 7101 and 7162.

**How it showed.** A client began after the backup, and finished just before the cluster was lost. It went on seeding, but its token stayed unspent and nobody recorded its snatch.

**Cause.** A peer's first announce finished a download only if it said `completed`, and the lost cluster had acknowledged that one.

**Fix.** A measured client's `downloaded` is of its present run. So if its first announce after a restore is no `started`, lacks nothing and has fetched over half of the torrent, or the rest of the member's earlier download, it makes the snatch. That holds until every running client has been heard. A bridge writes no snatch twice, since it keeps each pair's highest count.

Importing the site's live peers was the other option. It loses the race against a client that announces first, and helps no site without a bridge. Unmeasured clients are left out, since some report what is on their disk.

**Test.** `TestADownloadThatARestoreLostWholeMakesItsSnatchOnce`.

**Cost.** If a site moves in without its peers and is restored before they are first heard, a seeder whose run finished at the old tracker makes a second snatch.
