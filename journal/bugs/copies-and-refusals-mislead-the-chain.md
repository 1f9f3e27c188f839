# Copies, refusals and two URLs misled the counting by tracker id

**Found by** the recordings of real clients, replayed with copies and delays. No release had the first three.

| how it showed | cause | fix |
| --- | --- | --- |
| Transmission had a second URL added, and one old request was copied. A run counted twice. | The reply to a copy may hold the mark, since nobody reads it. The URL's head took that mark too, beside the copy's old counters. | A repeat moves a head only to its own line's totals. |
| Transmission's `stopped` was refused under its next peer id, and an old request was copied. Bytes counted twice. | The refused request's record replaced the last one that held the chain, and did not get it. The launch then had two chains. | It gets the chain. |
| A `stopped` to one URL overtook an announce to another by half a second. The whole run counted twice. | Any announce that was sent after the mark's last rise, and came after a `stopped`, was taken for a resume. | The `stopped` counts as a rise. |
| aria2 paused and resumed in an outage. The first run was lost. | Its late `started` has bytes and no id. | aria2 drops its id only with its counters, so the reply offers the totals of its last echo plus the new bytes. |
| An rTorrent leecher did so. | It sends no `started` then. | For rTorrent a fall of `left` plus `downloaded` is a reset. |

**Cost.** About 10 bytes in the record of an aria2 peer. The generated histories with tracker ids lose exactly what they lost before.

**Tests.** `TestRecordedClientsAreCountedExactly`, `TestCopiesAndDelaysOfRecordedRequestsAddNothing` and `TestTrackerIDsTellHistoriesApart` in `internal/core/torrent`.
