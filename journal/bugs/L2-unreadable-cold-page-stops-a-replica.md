# L2: One failed read of a cold page stops a replica for good

**Found by** the tester who checked clients' records against the promises.

**How it showed.** One read of the file of ended peers' records failed on a follower. That replica stopped with a panic, and the status blamed the software. The node stayed up, so nothing restarted it, and the shard stopped when another node died.

**Cause.** The read panics so as to end the process. Panics of state machines were contained later, and nobody looked at this one again.

**Fix.** The file stops the node, with an error that names the disk. Its supervisor starts it again, and the file is made anew from the snapshots. No other panic in the state machines or the cluster stands for a failed read.

Treating the replica as damaged was weighed and dropped. Its log and snapshot are sound, and a lone node would have thrown its only copy away.

**Cost.** One bad read restarts the whole node.

**Test.** `TestDamageIsNeverReadAndStopsTheNode`.
