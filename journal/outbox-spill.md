# Findings for a member shard that is down

## Problem

Usage for a shard that is down adds up in place, but findings cannot. The simulated community makes 11 million a day at Lanternhold's
size, so each of four member shards is owed 115,000 an hour, at about 260 B each in memory: 30 MB an hour on every copy of the torrent
shards together, and in every snapshot, without a limit. It takes more than three nodes to get there, since the torrent shards must
keep their majority while a member shard has lost its own.

## Options

| option | verdict |
| --- | --- |
| Hold seals back | Unsealed claims then grow instead, 440,000 an hour at 80 B, and every other shard's members wait for their credit. Not built. |
| Spill whenever a queue is long | A storm puts 15,000 findings in each queue while all is well, and a limit above that allows 400 MB in 48 queues. Not built. |
| Spill when a delivery has failed and 4,096 wait | Chosen. |

Apply cannot read the archive, but the courier can query it. So the queue keeps one empty batch for a whole run of spilled ones, and the
courier fetches the batch after its cursor. A new courier knows no cursor and may fetch one from an earlier outage. The member shard
answers any batch with its cursor, so that costs one round.

Spilled batches are never deleted. A backup copies the archive after the snapshots, perhaps hours later, and a batch deleted in between
would be missing from a restore that still owes it. The price is disk in proportion to the outages.

## Check

Six nodes, two of them paused for 90 s so that one member shard had no majority, and a third killed meanwhile, at 6,000 announces a
second with 5 s windows. 36 batches were spilled, every member's total was exact afterwards, and `replay --all` found no difference.
The fault simulator's runs are too small to reach the limit.
