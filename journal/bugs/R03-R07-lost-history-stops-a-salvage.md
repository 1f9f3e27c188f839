# R3 and R7: history with no sound copy left no way to keep the totals

Superseded in part: [a backup now mends such history](../mending-and-trusting-backups.md), and no window is judged twice.

**Found by** the developers, who documented both as limits.

**How it showed.** One node lost its disk while the last other copy of a block of history was damaged. The shard went on counting, but no backup could be taken, and the manual said to restore. `salvage` failed on that disk too, even with `--allow-gaps`. So a site without a continuous backup had to give up every total since its last backup file.

**Cause.** The flag only reached the check of the finished file. Reading the disk still required every group's whole history, and one bad block failed the archive for all groups.

**Fix.** With the flag, `salvage` checks each group's history by itself. If any is lacking, it copies what follows each group's last damage to a temporary archive, and names the groups. Without the flag, its error advises it. If another `--data-dir` has all that a group lacks, that part is taken from there, even if its log is older.

**What has no fix.** The damaged block is on no disk, and neither is what the lost nodes acknowledged without the survivor. Nor can a survivor tell whether its last entries were acknowledged, so it keeps them. `TestKnownBugASalvageLacksWhatItsDiskHasMissed` shows the loss, and `TestASurvivingDiskIsTheSameWhateverWasAcknowledgedWithoutIt` the twin.

**Two attempts in the running cluster.** Both were prototypes, run once on the three nodes of `TestKnownBugHistoryWithNoSoundCopyIsNeverMended`, with 60 writers' histories.

| attempt | result |
| --- | --- |
| Close the gap with nothing | The cluster was whole after 0.5 s, and its history could be copied again. But 31 of the 60 histories had a hole on every node, and no read was refused. That turns an error into wrong answers, so it was rejected. |
| Fill the gap from a backup's history, taken after the damaged entries | The cluster was whole after 0.7 s, and all 60 were right on every node. |
| The same from a backup that ends before them | It is refused, and the gap stays. |

**What is left to try.** The second works, and is not in the product. It needs a command that decrypts a backup and a route that takes its history. Those must also prove that the backup is of this cluster's own log, and not of one before a restore or a fork.
It mends nothing that no backup has. Keeping the sound blocks before the damage was rejected, since the damaged part may hold an erasure of them. A damaged snapshot or log still fails it.

**Test.** `TestLostHistoryCostsASalvageNoTotal` in `internal/endtoend`.

**Cost.** With the flag, history is read once more, and a damaged one needs room in `$TMPDIR`. A member shard's history says which windows were judged. Without it, a torrent shard whose copy is older may have one judged twice, which `salvage` says.

## N552: history that only the other disk's log had

**Found by** the tester of the fix, once, after a split.

**Cause.** Only the other disk's archive was asked. A node that was killed has its latest history in its log alone.

**Fix.** `salvage` applies that log as far as it is known to be committed, by its own mark or by the term of the damaged disk's snapshot. Both parts are joined in a temporary archive. The salvage's own reads now see the borrowed part too, such as which windows were judged, where they had seen only the damaged disk's.

**Test.** `TestASalvageTakesLostHistoryFromAnotherDisksLog`.

**Cost.** The joined history needs room in `$TMPDIR` once more.
