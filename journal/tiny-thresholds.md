# Crossing every size threshold in the simulator

## Problem

Three faults of 0.7.0 showed only once a node held 128 MiB of entries, and thousands of the simulator's seeds had passed. A run has 40 s of load from eight clients, so it reaches almost none of the sizes at which the product begins to work in another way. Its executor also did each job and each snapshot in one moment.

## Options

| option | verdict |
| --- | --- |
| A heavier load | No. A seed would take minutes. |
| A setting for each threshold | No. Forty constants in fourteen packages would become fields that the product never changes, and many decide replicated state. |
| **The compiler's overlay, as for planted bugs** | Built. One build takes about half a minute, so 250 seeds share a draw. |

`internal/faultsim/thresholds_test.go` is the list. Each constant is tiny in seven builds of ten, since one that is tiny can keep a run from reaching the next. The snapshot's size, the size of the log's files, the time of a save and the share of pauses are drawn for each seed.

## What it took to find the planted faults

- The old mend first survived 75 seeds. The fault waited for the cluster to be whole before it restarted the node, and tiny logs are replaced by snapshots within a second. It now restarts the node within 5 ms of a status without damage, and catches the old mend at the second seed. That also showed that a replica stopped counting as damaged one sync too early, which is mended.
- The split beside released entries heals by itself once the dead node returns, as all nodes do at the end of a run. So the fault holds other faults off, and requires a leader while that node is dead.
- One seed then failed because a replica was removed from its group 6 ms before the restart, so that no status listed its damage. The check now covers the replicas that their groups count.
- Another seed showed a real fault: a snapshot for a suspended voter was dropped unsent, so Raft waited for its end for good, and the voter never caught up. A test of full disks showed it at the same time.

## The review's planted faults

| planted fault | now caught by |
| --- | --- |
| A lazy snapshot shares the live tabs | `TestALedgerSnapshotIgnoresLaterUsage` |
| Buffers are never crowded | `TestManyBuffersAreBoundedTogether` |
| The short path ignores a spent token | `TestALeecherBesideItsMembersSpentTokenTakesTheLongWay`. The guard stays: the long way marks that client as one that pays. |

## Seeds

4,000 new seeds ran with tiny constants, in 16 builds: 100000 to 102749 at one commit, and 102750 to 103999 at a later one. The aim was 10,000. A seed takes over a second of a core, and four shared cores had about half an hour.

None lost an acknowledged announce. Three failed: the two above, and one in which a mend lost entries that a snapshot covered whose record was not synced yet, so that the status showed no damage for the time of that sync. `TestLostEntriesCountUntilTheSnapshotThatCoversThemIsOnRecord` has that order.

## Limits

The simulator puts old disks back, but takes no backup and restores none. That each constant is really crossed in its builds was not measured, and cold records in particular may need a longer run.
