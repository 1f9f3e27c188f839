# A log that was cut short passed for a whole one

**Found by** the tester of the operator's tools.

**How it showed.** With the last log file truncated, `salvage` exited 0 without 98 of 116 acknowledged MB, and a true vouch lost them too.

**Cause.** Any bad frame with nothing after it was taken as torn. `salvage` did not read the restart marker.

**Fix.** The log notes its last segment and that segment's size in the name of an empty file, before a frame in a new part counts as written. A log that ends before that is damaged,
at any size, also when its last file is empty or gone. A cut that takes only unused space is harmless, and passes. A log without the note is damaged if it ends within a sector.
`salvage` opens the log for reading only, and fails if the restart marker shows that it is behind.

| option | verdict |
| --- | --- |
| Refuse a size that is no multiple of a page | Misses a cut at a page, an empty file and a missing one. Kept for logs that have no note. |
| Grow the file durably before each frame | A torn frame that the last release left on a full disk would pass for damage, and a missing last file would still pass. |
| Put the size in each frame | Changes the format, which the last release must read during an upgrade. |
| **A file's name** | Chosen. A rename cannot be torn and needs no space, and the last release ignores the file. |

**Later.** The watermark that was added for [damage to the last frame](last-frame-passes-for-torn.md) shows all of this too, and has replaced the note and its cost.

**Cost.** One rename and one sync of the folder for each 16 MiB segment, and for each 512 KiB while a new file grows.

**Test.** `TestALogThatEndsEarlyIsDamaged` in `internal/cluster/wal`, `TestASurvivorIsHeldToItsRestartMarker` in `internal/cluster/datadir`, and `TestAVouchDoesNotPassALogThatWasCutShort` in `internal/faultsim`.
