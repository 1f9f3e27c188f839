# With a new cluster the bridge pays nothing, and looks well

**Found by** the tester of clients and connectors.

**How it showed.** A new cluster awarded 1,200 MiB, and the site got none.

**Cause.** The feed took every cursor of another epoch for a restore's, so the reader kept its old highest totals. A new cluster with the old credentials even has the same epoch.

**Fix.** The directory has a lineage: the time at which it got its first member. Backups keep it, both cursors carry it, and another one's is refused with 409. A bridge notes the lineage. If that differs at the start of a term or in a dry run, it has its cursor looked at, and exits with what to do. At first it always asked the feed, which made the reconciler wait for the member shards. The example exits on the same refusal.

**Not chosen.** Naming an upgraded cluster at the switch fails: a backup from before the switch would get a second name, and after following that one a site could not restore a later backup. Refusing other epochs only in a cluster that was never restored misses the restore of a wrong backup, such as a trial's.

**Cost.** A cluster that had members below level 7 keeps the lineage zero for good, so two such clusters cannot be told apart.

**Tests.** `TestTheStreamsRefuseTheCursorsOfAnotherCluster` and `TestABridgeRefusesANewClusterUntilItsTablesAreDropped`.
