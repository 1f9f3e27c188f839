# J21. One witness machine filled every node, and neither a revocation nor a restart freed it

**Found by** the tester of limits, on real processes.

**How it showed.** One stay sent 4,000 short reports on 1,000 peers. With a budget of 512 MiB a node reached 1,099 MiB, and refused 20 of 20 new peers, also after the revocation and a restart.

**Cause.** Each report keeps an observation for each member that it names until its window is sealed. Stays had quotas, and reports had none.

**Fix.** From level 7 each shard counts each machine's unsealed observations. Past its room a machine gets a 503, so its reports wait in its spool and count as missing. After a revocation a tick keeps only what the scorer still reads of them. See [what one sender can cost](../one-senders-cost.md).

**Tests.** `TestReportsPastAMachinesRoomWaitForASeal`, `TestAStormGivesAMachineMoreRoom` and `TestARevocationFreesAMachinesReportsAndStillPaysItsTake` in `internal/core/torrent`. In the tester's script no new peer is refused. A node still peaks at 583 MiB there, while the machine repeats requests of 4 MB that are logged and then refused.

**Cost.** A snapshot has a few bytes for each machine and torrent with unsealed reports. Reports from before level 7 are counted only from their torrent's next seal.
