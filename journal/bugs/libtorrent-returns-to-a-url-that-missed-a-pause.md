# libtorrent returned to a URL that had missed a pause, and lost the runs since (partly open)

**Found by** the tester of the counter's last fixes, with stock libtorrent and a backup URL.

**How it showed.** The first URL is down while the backup hears a `stopped` and a resume. When it is back, the client announces to both at once and then stays at the first. 27 MiB of 42 counted, against all in the release 79328b7.

**Cause.** The first URL's id is from before the pause. Its reply may offer the mark only once that has stood for a grace, and the other URL had just raised it.

**Fix.** A chain of libtorrent with several URLs keeps the mark at its last `stopped`. A new `started` with bytes counts from there, unless it may be a straggler that would add some.
Of 47,816 scripted histories with two URLs or addresses, 909 are too low, against 1,270 before and 1,929 at level 2. None is too high. Of 193,788 generated histories and replays, two went from low to exact and one from exact to low.

**A first version counted too much** in 16 of 103,788. It raised the line before the reply's own rule added that line's rise to the mark. It was not committed.

**What is left.** Most of the 909 end without a `stopped`, just after an announce whose bytes were only offered. They lag until the next announce, and are lost if there is none.
Within a grace of the `stopped`, a start with fewer bytes than the runs before may be a straggler. If the client then stops at that URL alone, those runs are lost.
The tester also showed that a run at a backup URL is lost if the `stopped` before it fails within a grace of an announce, and that URL has an id of an earlier run. Each of the three had an attempt.

| case | rule | result |
| --- | --- | --- |
| Bytes that are only offered | Count any new `started` with bytes from the last `stopped`. | It mends the case. Of 71,187 histories 244 went from low to exact, and 30 became too high. |
| A `stopped` at that URL alone | Count it from the pause if it has more than all runs before. | It mends the case. A second `stopped` of one run with 1 MiB more then counts 201 of 101. |
| A backup URL with an old id | Offer the mark to its start, as to one without an id. | It does not mend the case, and two of 143,120 histories became too high. |

**Tests.** `TestLibtorrentReturnsToItsFirstURLBesideAnAnnounceToItsBackup` and `TestKnownBugLibtorrentsURLThatMissedAPauseCanLoseBytes` in `internal/core/torrent`.
