# A trial of a storm's founder is not marked as disturbed by another founder

**Found by** the tester of the clients and connectors, by reading, beside [disturbed trials](disturbed-trials-pass-for-a-steady-multiple.md). In that tester's storm of 141 nearly everyone was a founder.

**Cause.** A swarm's first 128 members meet before it is a storm, and keep their connections. The scorer takes them all for neighbours, but the shard looked only at the neighbours that it had drawn.
So a block for a slow founder passed for an excess in a closed swarm.

**Fix.** From feature level 3 a founder is contested while another founder leeches. The planner then tries it only in an isolation, and such a trial is marked.

**Cost.** A founder that cheats gets its undisturbed trials only once the other founders have finished or gone.

**Test.** `TestAFounderThatLeechesDisturbsTheTrialsOfFoundersAlone` in `internal/core/torrent`.
