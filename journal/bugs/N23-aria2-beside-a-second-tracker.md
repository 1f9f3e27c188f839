# N23: aria2's run counts twice beside a second tracker

**Found by.** The tester of real clients.

**How it showed.** 16 MiB were claimed and charged for 8, after aria2 had been to the torrent's other tracker.

**Cause.** aria2 forgets its tracker id at a pause, so a missing id showed a reset. Another tracker's id was parsed as none.

**Fix.** It is parsed as a receipt that proves nothing.

**What failed.** Asking for a `started` beside the missing id lost bytes of an aria2 whose start was refused.

**Test.** `TestAria2WithAnotherTrackersIDHasNotPaused`.

**Cost.** None is known.
