# libtorrent with two IPv4 addresses loses a run

**Found by** the fourth tester of the record, with scripted requests on real processes.

**How it shows.** After one failed `started`, 300 MiB of 400 count. The release 79328b7 counts 394, so this was a regression. After a failed `stopped` both count 300 of 360.

**Cause.** The second start of the launch has no id and another address, so it passes for a second machine. Whenever the counter forks from then on, the ids are ignored.

**Fix.** Once one announce has come from two addresses at once, a line of ids that has reached the mark may raise it too. It is the best of [three rules](../late-requests.md#other-clients).
Stock libtorrent whose `stopped` fails now counts 10 MiB of 10, and counted 8. Eight of the ten seeds of `TestKnownBugReplaysCanCostAClientWithSeveralAddressesBytes` are exact too.

**Cost.** Of 44,000 histories, about 135 went from low to exact and one from exact to low.

**The rest of it.** The tester of that fix showed with stock libtorrent that a pause before the first periodic announce still lost a run with no fault: 7 MiB of 9, against 9 in the release. Neither `stopped` got an id.
Now a start that libtorrent repeats from another address within 1.5 s is no second machine, and a `stopped` that is sent twice gets an id. The real client counts 9.

| scripted histories with two addresses | too low at level 2 | after the first fix | now |
| --- | --- | --- | --- |
| 4,512 with one fault | 140 | 274 | 0 |
| 1,460 with two | 70 | 98 | 15 |

None is too high. Six of the 15 were exact at level 2. One is `TestKnownBugLibtorrentWithTwoAddressesLosesBytesWithoutReplies`. Trusting the counter where it opens a run under an old id did not mend that.
Two machines that are launched within 1.5 s under one libtorrent peer id now pass for one, and lose bytes: 36 of the tester's 300 pairs went from exact to low, of which the release counted 10 exactly. In a second run 17 of 250 did. Stock libtorrent draws its peer id anew, so it shares none.

**Tests.** `TestLibtorrentWithTwoAddressesResumesAfterAFailedRequest`, `TestLibtorrentWithTwoAddressesPausesBeforeItsFirstPeriodicAnnounce` and `TestReplaysCostLibtorrentWithSeveralAddressesNothing` in `internal/core/torrent`.
