# After a salvage, upload stays pending for good

**Found by** a tester of this round.

**How it showed.** A member shard's snapshot was later than a torrent shard's copy. 20 of a member's 28 MiB stayed pending, and nothing would ever have held them for a pardon.

**Cause.** Only usage in the member shard's log was noted as a surplus. Usage in its snapshot whose claims the torrent shard's copy never had was noted nowhere. Findings that a salvage discards, or that a restore with gaps loses, left the same.

**Fix.** After any restore that may lack something, a ledger follows each member's upload from before the restore that has no verdict. It starts with what is pending, adds the usage that still waited in outboxes, and takes off every finding of a window from then. What is left after the six days in which surpluses end is held with them.

Working that out in the salvage would need every open window's claims, every shelf and every inbox. Following it needs none of them, and covers gaps too.

**What is left.** The torrent and its multiplier are lost, so a pardon pays those bytes at their plain worth. If the restored cluster serves within the window in which the old one ended, that window's new claims are taken off too, and as much stays pending.

**Cost.** A surplus in memory for each member with pending upload, for six days after such a restore.

**Tests.** `TestASalvageLeavesNoUploadPendingAndJudgesNoneTwice` in `backup`, and `TestKnownBugARestoreWithinASalvagesLastWindowLeavesSomeUploadPending` for what is left. The tester's script looks after 45 s, so it still shows the bytes as pending.
