# A late request of Transmission passed for a further run

**Found by** [a model of the client](../late-requests.md) with frozen nodes, and then shown with Transmission 3.00 on real processes.

**How it showed.** A second tier's first `started` waits at a node until the first tier has stopped, and 8 MiB of 4 count. The release 79328b7 counts that run once.
A `stopped` that times out at a recheck, and arrives after its retry, counted twice too.

**Cause.** The late request looks like a resume at a backup URL, or like the end of the next run.

**Fix.** The chain keeps the runs that have ended lately. Version 3's peer id, or a leecher's `left`, shows which run a request was sent in.

**What is left.** Version 4 keeps its peer id, and a seeder's `left` is always zero. For those [two histories send the same requests](../late-requests.md#proofs):
`TestKnownBugATiersStartThatOutlastsTheRunCountsItTwice` and `TestKnownBugAStoppedThatOutlastsAFailoverCountsTwice`.

**Tests.** `TestARequestUnderAnEndedRunsPeerIDAddsNoRun`, `TestAStoppedThatTimesOutAtARecheckCountsOnce` and `TestLeftShowsATierThatHasMissedAPause` in `internal/core/torrent`.
