# A reboot beside a full disk stopped the cluster

**Found by** the tester of the changes to replication and storage.

**How it showed.** Node 3 ran with a full disk, and machine 1 rebooted. Nothing was acknowledged for the 40 s of the run. The status named both the vouch and the full disk.

**Cause.** A rebooted replica cannot know that its disk is not an older copy, so it waits for a leader or for both other replicas. The one on the full disk did not answer, and the third cannot lead alone.

**Fix.** A node whose disk is full answers with how far each replica had got when it stopped writing. It has acknowledged nothing and cast no vote since. A node that runs in memory
reads that from its log, unless the restart marker shows an older copy. No message changes.

**A wrong guess.** It seemed that the full disk needed a proof of its own. A replica in doubt answers from its disk without one, or no cluster would survive a power cut.

**What is left.** If only the full disk has some entries, the rebooted replica's floor keeps the shard down until there is room. Those may be acknowledged writes.

**Cost.** A node that starts in memory reads its log once.

**Test.** `TestARebootBesideAFullDiskKeepsService` and `TestAFullDiskClearsNoOldOneBesideALaggingNode` in `internal/faultsim`.
