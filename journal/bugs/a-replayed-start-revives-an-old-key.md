# A replayed start let an old key's request count again

**Found by** the tester of the record. The release 79328b7 has it too.

**How it showed.** An announce of 100 got 503. The client stopped at 120 and restarted under a new key. An older `started` was replayed, and then the refused request: 250 counted of 170.

**Cause.** Any start under an earlier key marked the run as shared between keys, so no other key was taken for an earlier run's.

**Fix.** From level 3 a start that was seen before under its key does so only if the run has stopped.

**Test.** `TestAReplayedStartRevivesNoOldKey` in `internal/core/torrent`.
