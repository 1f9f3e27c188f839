# A stalled disk made a ready node refuse everything

**Found by** the tester of the core.

**How it showed.** The disk of the directory's leader stalled, and the site imported 2 MB. That node then answered every announce with 503, and `/readyz` passed.

**Cause.** A new leader sends one batch until the follower answers, and the answer waited for a sync. Readiness compared the copy only with its own commit index, which had stopped too.

**Fix.** While its disk is stalled or full, a copy of the directory acknowledges at once what is durable already. That adds nothing to any majority, and takes the leader out of probing.
The leader sends up to 16 MiB that is not acknowledged. A copy that lacks for 3 s what its leader has applied fails `/readyz`, with no grace.

**Cost.** One more small message for each append while the disk is slow.

**Test.** `TestTheDirectoryFollowsOnAStalledDiskOrItsNodeIsNotReady` in `internal/faultsim`.
