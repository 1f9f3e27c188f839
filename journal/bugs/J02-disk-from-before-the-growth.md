# J2. After growth from one node, one old disk served alone

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Node 1 went back to a copy from before the growth, and started 8 s before the others. It served as a cluster of one, and the others then took it for their leader. A member's 10 MiB read as 1 MiB through them. With a late link, the 61 uploads that it had acknowledged were lost.

**Cause.** A lone voter waited only for the peers that it knew, and that disk knew none. Routing believed any claim to lead in the highest term.

**Other changes of membership** do not have the fault. A rebooted replica needs a majority without itself, and one of those was in the majority that committed the next membership. Only a lone voter needs nobody.

**Fix.**

- Each node notes the nodes that have joined in the folder beside its credentials, which already held the removed ones. A lone voter waits for their answers, and the status names them. An empty first node now also knows whom to dial.
- A node that knows of the growth neither routes to a lone voter nor takes its answers.
- A lone voter that hears of the growth never leads again. If it has led meanwhile, its store is a fork. It is set aside whole, since its archive has entries that no other has, and the node is rebuilt.
- Until the others serve, the fork answers as a disk that has forgotten everything. Setting it aside at once would have left two rebooted nodes beside an empty one, which takes a vouch.

**Wrong guess.** A fork was to be told by its terms. But the copy and the original each start once more, and so use the same term for different entries, which Raft cannot see. A lone voter's term after a reboot is now at least the time in seconds.

**What is left.** If the whole machine goes back, the note goes too. Its files are then byte for byte those of a lone node that has rebooted, and that must serve. So it serves until another node reaches it, and what it acknowledges meanwhile stays only in the store that is set aside.

**Tests.** In `internal/cluster`: `TestADiskFromBeforeTheGrowthWaitsForTheLaterNodes`, and `TestAMachineFromBeforeTheGrowthYieldsToTheLaterNodes` with four histories. All fail without the fix.

**Cost.** Four more bytes for each term that a cluster which began with one node stores or sends.
