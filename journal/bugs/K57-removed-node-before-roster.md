# A node admitted a removed one until it had loaded its roster

**Found by** reading the code.

**How it showed.** A node that had restarted took a removed node's certificate. After a reboot that lasted until its roster was out of doubt.

**Cause.** The list of removed nodes was only in the roster.

**Fix.** The data directory keeps that list, and it is read before the first link. A node without a roster sends nobody state or history.

**What is left.** A node with an empty disk has nowhere to learn it from but a peer, so it greets a removed node until it has the roster. `TestKnownBugAnEmptyNodeGreetsARemovedOne` shows it.
No rule can mend that. Let node 4 call an empty node 1, whose configured peers are silent. In one history node 4 was removed. In another it has replaced those peers, and is the only way to the roster.
Node 1 has the same files and sees the same certificate in both, and must refuse in the first and accept in the second. Accepting only configured peers would strand it there, and still admit a removed founder.
What a removed machine has on its disk cannot be taken back.

**Cost.** One small file.

**Test.** `TestARemovedNodeIsRefusedBeforeTheRosterIsLoaded` in `internal/cluster`.
