# N162: a second load marked every live peer inactive on the site

**Found by.** The tester of the fixes for moves and bridges. It came with the fix of [N112](N112-second-move-keeps-stale-peers.md), and was never released.

**How it showed.** A UNIT3D bridge was killed after it had imported the peers, and was started again. None of six live peers was active on the site until it announced.

**Cause.** The second load left a tombstone for each peer that it dropped. The peer changes reported that end and then the new import. A bridge writes the end, but leaves the row of an active imported peer as it is.

**Fix.** The peer changes pass over an imported peer's tombstone if that peer is listed again. This changes a read only, and serves both bridges.

A filter in the bridge was rejected, since the end and the new row can be on different pages. So was leaving no tombstones, since a reader must learn of the peers that do not come back.

**Test.** `TestASecondLoadReportsTheEndOnlyOfPeersThatItLacks`.

**Cost.** A reader walks the member's records in the swarm once for each such tombstone. A bridge reads nothing during its own move. One that reads while staff load by hand sees the peers end, and shows each again when it announces.
