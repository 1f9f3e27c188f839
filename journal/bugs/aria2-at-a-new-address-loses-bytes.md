# aria2 that resumes at a new address loses bytes

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** 150 MiB of 190 count, as in the release 79328b7.

**Cause.** Its repeated start has bytes, no id and another address, so it passes for a second machine.

**Fix.** aria2 drops its id at every pause, so [a start without one is no second machine](../late-requests.md#other-clients). Stock aria2 now counts 9 MiB of 9, and counted 7.

**Cost.** Up to one history in 5,000 that was too low lost more.

**Test.** `TestAria2ResumesAtANewAddress` in `internal/core/torrent`.
