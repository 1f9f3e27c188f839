# A run whose starts are all refused can be lost

**Found by** the tester of the last counting changes.

**How it showed.** Stock libtorrent uploaded 30 MiB while its member was disabled, paused without a `stopped`, resumed, and announced once while idle. It was counted 60 of 90 MiB, as by release 79328b7. It was exact before the fix for members that are enabled again.

**Cause,** by reading. After a refusal, the next run's first replies carry no new tracker id, so its bytes pass for the refused run going on.

**No fix was tried.** The earlier fix stays, since it mended 861 generated histories and made 26 wrong.

**Test.** `TestKnownBugARunWhoseStartsAreAllRefusedCanBeLost`, in `internal/core/torrent`.
