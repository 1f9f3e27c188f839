# F35: a late copy of an announce lists a peer that has stopped

**Found by** the tester of the clients.

**How it showed.** The first copy of a retried announce arrived after the `stopped`. The peer was listed again, and held a download slot.

**Cause.** An announce with the run's final counters was current, also after its `stopped`.

**Fix.** From level 3 it is stale unless a start has come since, or it comes half an interval later. So is a copy of a young run's own start. The test of seeding time had clients that resumed with no `started`, and they now send one.

**Cost.** An idle peer whose `started` overtook its `stopped` is unlisted until its next regular announce, as before.

**Tests.** `TestALateCopyListsNoPeerThatHasStopped` in `internal/core/torrent`.
