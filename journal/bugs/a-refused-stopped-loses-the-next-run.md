# After a refused `stopped`, part of the next run was lost

**Found by** the tester of the operator's tools, with stock libtorrent and no fault. Release 79328b7 is exact.

**How it showed.** A member was disabled, its client paused, and it resumed once the member was enabled: 10 MiB of 13. A pending torrent did the same.

**Cause.** A refused announce counts, but its reply has no tracker id. The chain took the id that the client kept for a sign of when each announce was sent. So a `stopped` without a rise did not mark the chain as stopped,
and the reply to the next start went on from the stale totals. A generator of refusals found three more forms. A line that had fallen a run behind never marked it. The first acknowledged `stopped` passed for an overtaken one. And aria2's head missed a run that never had an id.

**Fix.** The chain notes that its newest id has been refused. Until a later one comes back, announces with that id are treated like the refused ones, their `stopped` counts as one, and no reply has an id that lacks counted or held-back bytes.
For aria2 a `stopped` without an id moves the head. That exposed an older fault, in which a replay displaced the head of a start that was being retried, and 36 of 9,000 disturbed histories became too high. A replay now leaves that head alone.

Marking only the refused `stopped`, as the tester's reading suggested, mended 31 of 245 low histories.

**Measured** on 3,000 new seeds for each of eight habits, in which a quarter of the announces change the member's access.

| network | became exact | exact became low | became high | high became low |
| --- | --- | --- | --- | --- |
| Perfect, 24,000 | 341, and none is left | 0 | 0 | 0 |
| With replays, delays or losses, 72,000 | 771 low and 90 high | 24 | 2 | 2 |

Of 102,002 histories without refusals, from seed 1,070,000,000, 15 became exact, and no other changed its class. The tester's scripts pass on real processes, the random mix of changes of access among them.

**Cost.** One flag in the record, which earlier ones have clear.

**Tests.** `refused_runs_test.go` in `internal/core/torrent`.
