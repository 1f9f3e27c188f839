# R26: Transmission's lost runs had twins that no client makes

**Found by.** A review of the tests.

**How it showed.** Several tests required a low total, and showed only that the axioms allow it.

**Cause.** The oracle's worlds are wider than what an announcer can do.

**Attempt.** The totals stay low. Each test now also needs a course of the announcer's own steps that sends the same requests and has moved just what is counted. All have one, though some take several faults or three tiers.
The deaf client's resume after a restore was shown no such course, and is a known bug again. libtorrent's and rTorrent's cases were not worked on.

**Test.** `requireTwin` in `internal/core/torrent`, and `TestKnownBugADeafTransmissionLosesARunAcrossARestore`.
