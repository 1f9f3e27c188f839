# One torrent shard that was down stopped a member shard's housekeeping

**Found by** reading.

**How it showed.** After a conviction, the member shard has the torrent shards keep the windows behind it. While one of those was down, no revoked machine's evidence was voided, nothing expired and the feed was not trimmed.

**Cause.** A round of housekeeping ended at the failed call, before its command.

**Fix.** The round goes on without marking those windows as kept, and a later one asks again. It needs no new level.

**Cost.** None.

**Test.** `TestWindowsThatCannotBeKeptYetStopNoOtherHousekeeping` in `internal/core/pipeline`.
