# N421: on UNIT3D a duplicate row unregistered an approved torrent

**Found by** the tester of clients and connectors, on real processes.

**How it showed.** An upload was sent twice. Deleting the second row told the first one's seeders "unregistered torrent", and rejecting it refused them.

**Cause.** A pass takes the first approved row of an info hash, but a call gave the torrent to whichever row it named.

**Fix.** A call ranks its row against the others with that hash, as a pass does. If the served row is deleted or loses its approval, the next takes over. Featuring a row that is not served changes nothing.

**Test.** `TestACallAboutOneOfTwoRowsWithAnInfoHashLeavesTheOtherServed`.

**Cost.** One query by info hash for each call about a torrent. If both rows are deleted before either deletion is committed, the torrent is [withheld](N81-reloaded-table-unregisters-torrents.md) and not deleted.
