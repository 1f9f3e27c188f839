# Bytes that their own snatch had overtaken were charged

**Found by** the recordings of real clients, replayed with delays.

**How it showed.** A client with a token that ends at the snatch finished and restarted, and its new `started` overtook its `completed`. The start ended the token, and the last 84% of the download was charged.
The same befell a `stopped` that the next run's `completed` overtook.

**Cause.** An announce takes the terms of its arrival.

**Fix.** For a grace after a token has ended, download stays free for a peer that has had its snatch and lacks nothing, and for one that a later launch has replaced.

**Cost.** A second client of the member that was replaced, or recalled from the cold log, also has its announces of that grace free.

**Later.** If a stale `started` came between the snatch and the late announce, the peer seemed to be downloading again, and was charged. So were bytes that the counter had held back in that grace.
Now an announce of a peer that has snatched is free for that grace if it is not the peer's newest, or is a `stopped`, unless it echoes the last reply. Of 128,160 replays with copies and delays, 35 were charged too much before and none after. No other changed.
The cost is that a deaf or refused client's repair is free if it begins and stops within a grace of the snatch, which `TestKnownBugADeafClientsRepairRightAfterTheSnatchIsFree` shows.

**Tests.** `TestBytesThatTheirSnatchHasOvertakenStayFreeForAGrace`, `TestAStaleStartGetsNoOvertakenBytesCharged` and `TestARepairRightAfterTheSnatchIsCharged` in `internal/core/torrent`.
