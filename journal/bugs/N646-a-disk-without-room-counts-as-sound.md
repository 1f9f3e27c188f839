# N646. The status allowed a loss beside a disk with no room left

**Found by** the tester of the operator's tools.

**How it showed.** Node 3 had had 0 bytes free for 10 s under a light load. The status said that the cluster could lose a node, and named no repair. Node 1 was killed, and announces stopped 3 s later.

**Cause.** A disk counted as full only once a write had failed, and the room that the log has set aside puts that off. Neither the tolerance nor the repairs looked at the free space.

**Fix.** A node with less than 128 MiB free, or less than an eighth of a smaller disk, is not counted in what the cluster can lose, and gets a repair. That is the bound by which a full node already decides that it has room again. It still votes, and its replicas are current, so the cluster stays fully replicated.

**What is left.** Free space is read every 5 s, and shows neither a quota nor a lack of inodes. Those still show at the first failed write.

**Tests.** Two cases of `TestTheStatusSaysWhatCanBeLostAndWhyNot` in `internal/cluster/replica`, and one of the printed status in `internal/api`.

**Cost.** None is known.
