# A second restore with the same kit was invisible, and an older one could overwrite it

**Found by** the tester of the operator's tools, and the tester who followed up the leads.

**How it showed.** After a second restore an old cursor got no `restored`. A node that had once begun empty linked with both restores, and spread the older one's totals.

**Cause.** The feed's epoch was the id of the credentials. A store that began empty kept origin zero, which matches any.

**Fix.** A store takes the origin of the first peer that it meets, durably and before any message. Each founder of a restored cluster draws a random number. Those spread the same way and keep two restores of one backup apart, and the first is part of the epoch.

| option | verdict |
| --- | --- |
| Refuse a kit that was used before | Nothing outside the wiped data directories remembers it. |
| Make the epoch from the backup's stamps | The same backup restored twice, as after a rehearsal, would be invisible still. |
| Log a random epoch in the directory | An older backup's snapshot has no room to say that it was restored. |

**Cost.** At level 3 the greeting between nodes has a number for each founder. Running `restore` again on one founder alone makes a node that the others refuse, until it is emptied.

**Test.** `TestEachRestoreHasItsOwnEpochOnEveryNode` in `internal/cluster`, and `TestANodeThatBeganEmptyKeepsTheOriginThatItMet` in `internal/cluster/link`.
