# An edit of the URL after a run with an earlier one's totals lost bytes

**Found by** the tester of the clients, with stock libtorrent and rTorrent. Release 79328b7 has it too.

**How it showed.** Runs of 20, 50 and 20 blocks were counted. In the fourth the URL was replaced before any bytes were announced, and 118 blocks of 138 were claimed.

**Cause.** The counter takes the third run's `stopped` for a replay, so only the tracker id counts it. An announce without an id counts what the counter finds, less the lead of the ids, and that lead was never cleared.

**Fix.** A `stopped` that the counter has seen before, and that raises the mark through its id, brings the counter's total level with the mark. The counter will never find that run.
It was measured together with [the fix of refusals](a-refused-stopped-loses-the-next-run.md).

**Cost.** None showed. By reading, a late announce of that run could still be found, and count again if the next has no id.

**Test.** `TestAnEditAfterARunWithAnEarlierOnesTotalsLosesNothing` in `internal/core/torrent`.
