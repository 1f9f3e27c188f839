# N123: a salvage named no shard that was far behind

**Found by.** The tester of the operator's tools.

**How it showed.** Only a disk that had stopped 20 s early had one torrent shard and one member shard. Ten members' announces and a correction were lost, and `salvage` printed just the later disk's time.

**Cause.** It compared only the two ends of a route, and these were equally old.

**Fix.** Each copy is compared with the newest. A torrent shard is named by its own end, since it is ticked. A member shard or the directory can be quiet, so it is named if its whole disk stopped early, or if it lacks a delivery that it had confirmed. A copy that lagged on a running node and missed only staff's changes still looks quiet.

**Test.** `TestSalvageNamesEveryCopyThatIsFarBehind`.

**Cost.** None.
