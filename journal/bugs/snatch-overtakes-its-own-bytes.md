# Bytes that their own snatch had overtaken were charged

**Found by** the recordings of real clients, replayed with delays.

**How it showed.** A client with a token that ends at the snatch finished and restarted, and its new `started` overtook its `completed`. The start ended the token, and the last 84% of the download was charged.
The same befell a `stopped` that the next run's `completed` overtook.

**Cause.** An announce takes the terms of its arrival.

**Fix.** For a grace after a token has ended, download stays free for a peer that has had its snatch and lacks nothing, and for one that a later launch has replaced.

**Cost.** A second client of the member that was replaced, or recalled from the cold log, also has its announces of that grace free.

**Still open.** If a stale `started` comes between the snatch and the late announce, the peer seems to be downloading again, and is charged. That was 16 of 32,000 replays with delays, all with several runs in one grace.
Freeing every peer that has snatched would mend it, but would free a repair that follows the snatch too.

**Test.** `TestBytesThatTheirSnatchHasOvertakenStayFreeForAGrace` in `internal/core/torrent`.
