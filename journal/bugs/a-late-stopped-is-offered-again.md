# What the counter made of a late `stopped` was offered again

**Found by** the first campaign of histories with [tracker ids](../tracker-id.md), before any release had them.

**How it showed.** A `stopped` came after the next run's. Two announces later the total was too high by what its run had already counted.

**Cause.** The counter took it for a whole run. That did not count at once, but a later reply offered it, and the offer came back.

**Fix.** What the counter finds in a `stopped` with an outdated id is dropped. Capping it by the line's own rise still left the bytes of an announce in between.

**Test.** `TestRareHistoriesWithTrackerIDs` in `internal/core/torrent`.
