# A proxy that changes `Host` and drops ids loses bytes of Transmission (open)

**Found by** the tester of the tracker id, with 11 of 36 real torrents low in one run.

**How it shows.** Scripted, 300 MiB of 580 count. With one `Host` all do.

**Cause.** Each announce seems to come from a new URL, and so perhaps from a tier that has missed the pauses.

**No fix is possible.** The test's requests are a start, a `stopped` with 100, a start, a `stopped` with 180, a start and a `stopped` with 300, each under a new name and without an id.
Version 4 sends the same without a proxy if it has three tiers with a backup URL each. The first tier fails over at its `stopped`, and is down after its resume. The second is first reached with the `stopped` that carries both runs, and resumes at its backup.
The third is first reached with all three runs. That client has moved 300, so counting 580 would be too much. A proxy should pass `Host` on.

**Test.** `TestKnownBugAProxyThatChangesHostAndDropsIDsLosesBytes` in `internal/core/torrent`.
