# R4, R8 and R80: what no survivor knows

**Found by** the developers, who documented them as limits. Each was examined again for a fix. In each, two histories leave the survivors with the same input.

## R80: a reboot beside a missing replica stops the shard

In one history the nodes were simply off. In the other, some of them went on with the missing node, acknowledged announces, and were then put back from copies. `TestNodesThatRebootBesideASilentVoterCannotKnowTheirDisksToBeCurrent` plays both with three and five voters. The disks are the same byte for byte, and serving loses writes in the second. So the nodes wait, which is the safe answer. `TestKnownBugARebootBesideAMissingReplicaStopsTheShard` shows the cost.

A file's inode or change time would show some copies, but not a restored block device, so it could never clear a disk.

## R4: a restore loses what came after its moment

The store is the same whether or not more was acknowledged after the follower's last request, as `TestKnownBugARestoreLacksWhatCameAfterItsMoment` shows. The only remedy is to wait for the store before each acknowledgement. That makes it one more replica, without which nothing would be served. Five replicas in three zones are the way to have that.

Staff's writes are few, and could wait for the store by themselves. That was not built, since a ban would then fail whenever the backup is down.

## R8: a witness that crashes loses its last quarter second

In `TestKnownBugACrashLosesTheLastBytesOfASession` the block reaches the witness's kernel and never its process, so the spool is the same as if it had not been sent. `TestABlockThatACrashLosesLooksLikeOneThatWasNotSent` plays both. A sync for each block would shorten the quarter second, but not end it, and would change no verdict. The rest of the stay counts as missing either way, so nobody is convicted by the loss.
