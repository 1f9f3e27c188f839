# A split's child serves before it is saved

This supersedes "The wait" in [splitting-shards.md](splitting-shards.md).

## The problem

When a shard of a million moving peers split, its announces waited for three things in a row. The parent encoded half of its swarms, 113 MB.
The child decoded them while they were compressed and synced. Then a majority of its replicas, which had all done the same, elected a leader. The target was 0.2 s.

## Options

| option | verdict |
| --- | --- |
| A twin that is restored ahead of the cut, follows the parent's log, and drops the other half at the split | Not built. It doubles the shard's memory, needs a second protocol to say that a majority is ready, and still waits for the save. |
| Writing the first snapshot without compression | Not built. 113 MB take 0.1 s on a good disk, and much longer on a rented one. |
| **Moving the swarms in memory** | Chosen. The rest of the shard is still encoded, so a new field of it needs no second piece of code. |
| Copying each packed swarm into the child | Built first. It needs as much new memory as the child holds, and the parent then moves its own to close the holes. |
| **Swapping packed swarms until whole pages change hands** | Chosen (`arena.Dense.Divide`). |
| **Serving at once, with the parent's log in place of the snapshot** | Chosen, from feature level 6. An earlier build would take the missing file for damage. |

## Why nothing is lost

A child's first state follows from its parent's snapshot and log, which the same disk has. So the child's record names the parent's entry until its own snapshot is synced, and `replica/child.go` lists what holds meanwhile.
Three cases shaped that.

- **The node is away while the others compact the parent's log.** It would be sent the parent's snapshot, and lose the only source of a child whose entries it has acknowledged. With one more disk lost, those would be gone. So the parent refuses snapshots, and does not leave its group, until the child is saved.
- **The parent is in doubt after a reboot, and has been removed meanwhile.** It would never apply anything. Entries that a disk knows to be committed are so on an old disk too, so it applies them up to the split without Raft.
- **A snapshot of the parent is installed while the split is being applied.** The log is then gone already, and that child waits for its save as before. So does the child of an unsaved child.

The price is that damage to the parent's files, together with a crash in those seconds, costs that node's replica of the child too. A salvage makes an unsaved child again from the same disk's parent.

`TestAnUnsavedChildLosesNothing` plays crashes, power cuts and absences while no node has saved the child. Half of the splitting seeds now save a child 2 to 3 s late, and 400 of them passed.

## Results

Three nodes and the generator shared three cores of a busy Xeon machine, so all three replicas divided on those at once. The one shard had a million peers on 200,000 torrents, and took 1,000 announces a second.
Each row is one run of `lanternhold bench` with `cluster split` in it. No announce was refused.

| | longest wait, ms |
| --- | --- |
| 3a231ac0 | 2,181 |
| The swarms are copied in memory, and the child serves at once | 668 |
| And pages change hands, on a machine so overloaded that the median was 91 ms | 1,338 |
| And rows and accounts are read ahead, with the other speed work up to 3c95b101 | 444 |

On a quiet EPYC machine the nodes shared twelve cores, and the same shard took 3,000 announces a second. The two builds took turns, and no total was wrong.

| | 3a231ac0 | 7460392f |
| --- | --- | --- |
| An announce's longest wait, ms | 978, 540, 577 | 157, 146, 170 |
| p99 of members' reads in those 7 s, ms | not recorded, 228, 282 | 992, 587, 814 |

So announces meet the target there. **Members' reads wait longer than before,** and the cause was not traced.

In `BenchmarkSplit`, whose peers are all seeders in small swarms, the first step took the parent from 125 to 121 ms, and the child from 279 to 1. We had expected the parent to gain as well, but it was bound by memory and not by encoding.
In a profile of the third row the parent spent two thirds of its time in handing over, and a sixth in counting its leechers again. The child then counts its own, which could run beside the parent's count.
Ended records are still encoded, so a shard that has mostly those gains only the wait for the save.
