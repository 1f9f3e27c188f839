# R4, R8 and R80: what no survivor knows

**Found by** the developers, who documented them as limits. Each was examined again for a fix. In each, two histories leave the survivors with the same input.

## R80: a reboot beside a missing replica stops the shard

In one history the nodes were simply off. In the other, some of them went on with the missing node, acknowledged announces, and were then put back from copies. `TestNodesThatRebootBesideASilentVoterCannotKnowTheirDisksToBeCurrent` plays both with three and five voters. The disks are the same byte for byte, and serving loses writes in the second. So the nodes wait, which is the safe answer. `TestKnownBugARebootBesideAMissingReplicaStopsTheShard` shows the cost.

A file's inode or change time would show some copies, but not a restored block device, so it could never clear a disk.

## R4: a restore loses what came after its moment

The store is the same whether or not more was acknowledged after the follower's last request, as `TestKnownBugARestoreLacksWhatCameAfterItsMoment` shows. The only remedy is to wait for the store before each acknowledgement. That makes it one more replica, without which nothing would be served. Five replicas in three zones are the way to have that.

**The attempt.** A prototype held each announce's reply, and that of each write to the directory, until the follower had said that it had stored that moment. Eight clients wrote to three real nodes for 15 s.
The nodes and the follower were then killed, and the backup was restored. Each row has two runs.

| | acknowledged announces lost | staff's writes lost | median wait | served while the follower is paused |
| --- | --- | --- | --- | --- |
| as it is | 17 of 354, 8 of 346 | 15 of 349, 11 of 351 | 2 to 3 ms | all |
| waiting for the store | 0 of 28, twice | 0 of 28, twice | 1.8 s | none |

It ends the loss, and was rejected. A follower that asks more often would shorten the wait, but one process or its store would still stop the whole tracker. Going on without the store after a while brings the loss back.
If only staff's writes waited, no ban could be confirmed while the backup is down. Nothing helps a backup in one file.

## R8: a witness that crashes loses its last quarter second

In `TestKnownBugACrashLosesTheLastBytesOfASession` the block reaches the witness's kernel and never its process, so the spool is the same as if it had not been sent. `TestABlockThatACrashLosesLooksLikeOneThatWasNotSent` plays both. The rest of the stay counts as missing either way, so nobody is convicted by the loss.

**Fix of the blocks that were read.** A session drafted four times a second. It now drafts whenever payload has come, and blocks that come meanwhile share the next draft. `TestABlockIsDraftedAsSoonAsItIsRead` shows it. A real witness was killed after one block, eight times for each figure:

| killed after | kept before | kept with a draft on arrival |
| --- | --- | --- |
| 0.2 ms | 0 | 7 |
| 20 ms | 0 | 8 |

What is left is the block that is unread, or whose draft is under way. No order of reading and writing can end that.

**Cost.** The first version wrote 5.3 MB to disk for 224 MiB from one peer, against 48 KB. A draft repeats the whole report, which grows with the peers, so a session now rests a microsecond for each byte of its last draft. A large report is thus drafted less often, and at worst four times a second, as before.
In three alternating runs on busy cores, `BenchmarkHost` gave 10.5, 11.5 and 12.3 Gbit/s before, and 9.9, 7.5 and 10.3 after. Without the rest it had lost about a quarter.
