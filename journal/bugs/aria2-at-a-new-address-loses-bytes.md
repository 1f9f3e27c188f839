# aria2 that resumes at a new address loses bytes (open)

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 150 MiB of 190 count, as in the release 79328b7.

**Cause.** Its repeated start has bytes, no id and another address, so it passes for a second machine.

**What was tried.** [A rule](../late-requests.md#other-clients) that mends it was finished too late to land.

**Test.** `TestKnownBugAria2ThatResumesAtANewAddressLosesBytes` in `internal/core/torrent`.
