# libtorrent with two IPv4 addresses loses a run (open)

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** After one failed `started`, 300 MiB of 400 count. The release 79328b7 counts 394, so this is a regression. After a failed `stopped` both count 300 of 360.

**Cause.** The second start of the launch has no id and another address, so it passes for a second machine. Whenever the counter forks from then on, the ids are ignored.

**What was tried.** [Three rules](../late-requests.md#other-clients). The best mends both cases, but made one history of 44,000 low that had been exact.

**Test.** `TestKnownBugLibtorrentWithTwoAddressesLosesARun` in `internal/core/torrent`.
