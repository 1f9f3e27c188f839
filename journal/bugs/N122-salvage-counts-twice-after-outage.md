# N122: after a salvage, an outage made bytes count twice

**Found by.** The tester of the operator's tools.

**How it showed.** Two disks of different ages were salvaged, and the restored cluster was then down for six days. 12 of 32 members had 170 MiB counted, and had sent 120.

**Cause.** The ledger dropped its surplus after two horizons of logged time. A torrent shard keeps counters for a horizon of served time, so clients reported the same bytes after that. A backlog of deliveries had the same effect.

**Fix.** Housekeeping asks the torrent shards for their served time, and notes each horizon that all have served, with the last batches that they then had for the ledger. The surplus ends after the second, once those batches have arrived.

Capping the gaps between deliveries was rejected, because an idle cluster would never end the wait, and one torrent shard can be down while the others deliver.

**Test.** `TestSalvagedUsageIsNotCountedAgainAfterAnOutageOrBehindABacklog`.

**Cost.** While a surplus lasts, each round of a member shard's housekeeping makes one entry and one further read.
