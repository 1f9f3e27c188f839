# libtorrent with two IPv4 addresses loses a run

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** After one failed `started`, 300 MiB of 400 count. The release 79328b7 counts 394, so this was a regression. After a failed `stopped` both count 300 of 360.

**Cause.** The second start of the launch has no id and another address, so it passes for a second machine. Whenever the counter forks from then on, the ids are ignored.

**Fix.** Once one announce has come from two addresses at once, a line of ids that has reached the mark may raise it too. It is the best of [three rules](../late-requests.md#other-clients).
Stock libtorrent whose `stopped` fails now counts 10 MiB of 10, and counted 8. Eight of the ten seeds of `TestKnownBugReplaysCanCostAClientWithSeveralAddressesBytes` are exact too.

**Cost.** Of 44,000 histories, about 135 went from low to exact and one from exact to low.

**Tests.** `TestLibtorrentWithTwoAddressesResumesAfterAFailedRequest` and `TestReplaysCostLibtorrentWithSeveralAddressesNothing` in `internal/core/torrent`.
