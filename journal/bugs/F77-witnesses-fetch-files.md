# F77: witnesses fetch the whole torrent file for each task

**Found by** the tester of load.

**How it showed.** 800 probes in a storm with a file of 6 MB took a node to 5.5 GiB, and caused 16 elections.

**Cause.** Each task fetched the file, and the node read each copy from the directory's leader, over the links that carry Raft.

**Fix.** Both sides share one load among all who wait for it, run two loads at once, and keep the latest files (package `memo`). A node also bounds the replies under way.

**Cost.** Up to 128 MiB on a node, and 64 MiB on a witness machine.

**Tests.** `TestTasksInOneTorrentFetchItsFileOnce` in `internal/witness`, `TestANodeReadsATorrentFileOnceForAllWitnesses` in `internal/api`, and those of `internal/memo`.

With the fix the same run peaks at 153 MiB, with no election and no refused announce.
