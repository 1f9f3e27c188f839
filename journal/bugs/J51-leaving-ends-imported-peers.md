# J51. Leaving soon after a move deletes the site's peers

**Found by** the tester of clients and connectors.

**How it showed.** On all three sites 20,000 live peers became 16,584, and 20,000 counted seeders 200.

**Cause.** The bridge closed the cluster with `loading`, which also begins a load and so drops the imported peers. Their tombstones overflowed, which read as a gap, and the scan after it ended the site's rows.

**Fix.** The setting `leaving` has `loading` only close the cluster. It is a rule of level 7. A bridge that finds the cluster closed does not set `loading` again.

**Not chosen.** The bridge could have ignored ghosts and counts while it closes, at any level. But the overflow would still have swallowed real stops, and the counts would have been stale.

**Cost.** `bridge leave` refuses a cluster below level 7, before it changes anything.

**Tests.** `TestLeavingClosesTheClusterAndKeepsItsImportedPeers`, and `TestLeavingAtAnyStageOfAMoveKeepsTheOldTrackersPeersAndCounts` at three stages on three sites.
