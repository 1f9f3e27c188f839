# L17. A node with a full disk stopped following the roster

**Found by** a tester, on real processes.

**How it showed.** One of five disks filled, a node was added, and the roster's leader restarted. The full node then stayed linked with a node that was removed, and never heard of later ones.

**Cause.** A full node acknowledges only what is on its disk, so a leader whose log begins later offers a snapshot, which it cannot store. It goes on in memory once the directory falls behind in that way, but nothing watched the roster.

**Fix.** Both copies are watched. A roster without a leader does not count, since a store in memory could then get none.

**Test.** `TestANodeWithAFullDiskGoesOnFollowingTheRoster` in `internal/cluster`.

**Cost.** One read of the roster each second on a full node.
