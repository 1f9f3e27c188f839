# A download across a restore is free

**Problem.** A restore rebuilt the prices that its backup lacked: from the backup's multipliers, from earlier copies of the directory, from discounts that a bridge repeated and from tokens that it granted again. Nothing can rebuild a price that no survivor saw. Three expected-fail tests charged free bytes (600 of 600 in two, and 1 GiB of 1 GiB in the third), and a token that was spent within a second of the backup was lost too.

**Decision.** From feature level 6, what a client downloads between its last announce in the backup and its first one afterwards is counted and not charged (`core/torrent/waivers.go`). That was already so for a client that started after the backup.

| option | result |
|---|---|
| Keep rebuilding prices | The three tests fail. The exact price has a twin: the backup and the announce are the same whether or not a freeleech ran in between. |
| Give those bytes the multiplier 0, which is one line | Ends the three. By reading, their claims then count as free downloads, which back a seeder only after a witness has seen a piece, so each restore would hold honest upload. |
| Waive the charge, and leave today's multiplier in the claim | Chosen. Ends the three, and 4 of 4 GiB are backed with no witness (`TestAWaivedDownloadBacksItsSeederAsAChargedOne`). |

**A wrong guess.** I took the old cover for exact. It reaches as far as `left` has fallen, since a late `stopped` may still bring those bytes. If that `stopped` was lost with the cluster, the cover fell on the client's next download instead, which did no harm while it only held a multiplier down. Now it would give those bytes away, as `TestBytesThatARestoreHasLostFreeNoLaterOnes` showed. So a later announce pays for as much as its own `left` has fallen, and the cover moves beyond it.

**What went.** The job that settled deferred charges, the backed-up multipliers, a backup's earlier copies of the directory, and the bridge's table of discounts and covering tokens. Only what applies level 5's logs is left, in `deferred_level5.go` and `discounts_level5.go`. A node of this build proposes no deferred charge at level 5, and the switch drops those that remain.

**Under faults.** Two bridges followed 17,289 announces for two minutes, while nodes, bridges and the database were killed and the cluster was restored from a file. Each of 576 pairs was charged all but its stretch across the restore. For 553 that is known to the byte, and the rest announced during the backup.

**Cost.**

- Every restore gives away up to an interval of each running download, and all that it fetched while the cluster was lost, even if no rule was lost. That holds for a continuous backup too. In a like load the last release charged every byte, and three sampled members now paid 12 to 36% less, since the lost time is a large part of so short a run.
- If a deaf client's pause and resume were both lost, the cover's allowance for waste can fall on its next bytes. One such history was charged 782 of 800.
- A site that had read the lost charges keeps them, since it only adds rises. They come off the member's next charges, and until then the site's total is above the tracker's.
- A member with an unfinished download in the backup can overstate that one announce at no charge, and it backs an accomplice as a charged one does, within the usual limit on copies. It cannot choose when a restore comes.

## Snatches

**An edit counted a lost snatch twice.** A bridge sent the site's count with every change of a torrent. It now does so only during the first move, and for a torrent that the tracker lacks outside a restore's move. So an edit no longer mends a count that a restore has lowered for good.

**A move without peers, and then a restore,** took a download that had finished at the old tracker for one that finished in the lost time.

| option | result, by reading |
|---|---|
| Infer no snatch if the backup is from before a new shard can have heard every client | A new site loses its lost snatches again, as does every short test of a restore. |
| The same after any move | So does a site that moved in with its peers, or with nothing. |
| Only if an import raised counts of snatches, none brought peers, and the torrent has a snatch | Chosen (`peerless_move.go`). |

A site that brings neither counts nor peers sends the tracker what a new site does, so its feed can still repeat such a snatch. In the chosen case a real lost snatch is not inferred, which is the lower of the two errors.
