# A proxy that changes `Host` and drops ids loses bytes of Transmission (open)

**Found by** the tester of the tracker id, with 11 of 36 real torrents low in one run.

**How it shows.** Scripted, 300 MiB of 580 count. With one `Host` all do.

**Cause.** Each announce seems to come from a new URL, and so perhaps from a tier that has missed the pauses.

**What was tried.** Nothing.

**Test.** `TestKnownBugAProxyThatChangesHostAndDropsIDsLosesBytes` in `internal/core/torrent`.
