# What the site already has after a restore

A restored cluster sends a day of transfers again, and counts again what running clients moved since the backup. Members' totals are safe by keeping the highest seen.
Figures by torrent were cut by that same total, which put bytes on the wrong torrent (F84) and knew nothing of snatches (F83).

| option | why not |
| --- | --- |
| Cut only on torrents that were active since the backup | Exact only if there is one. |
| Compare the site's peer rows with the restored counters | It says nothing of credit, and the two streams stop at different moments. |
| Totals by member and torrent in the ledger | They would live in every member shard's snapshot for good. |
| **A log of what was written** | Built. |

Only the last was built. At a member's first transfer after a restore, each entry of its log that is as late as that transfer, or past its totals, becomes an advance on its torrent.
Transfers pay advances off before they are written. Repeats and recounted bytes are then one case.

The log has a row for each transfer that moves bytes, a snatch or seeding time, for three days. If one peer in twenty moves bytes in an interval, that is about ten million rows a day at
2 million peers, by calculation; it was not measured. Seeding time adds about three million. What the log no longer has becomes an advance on any torrent, as before.

## Totals in the ledger after all

The log left two wrong answers: a backup of over three days moved bytes between torrents, and a snatch without bytes could not be placed before or after the backup. At level 4 the ledger keeps
totals by member and torrent in its archive, which removes the objection above. The bridge keeps the highest that it has given, and writes the excess.

Deleting the log outright was the first plan, and it doubles bytes. The totals begin at the switch, so a backup from before it moves their zero. And the released bridge may run on a level 4 cluster
for days, writing transfers of which it keeps no totals. So the log stops growing and stays. After a restore it gives each torrent's advance once, and that is folded into the totals.

The oracle is that the site has, on each torrent, the most that any history has counted. It holds in 3,000 random histories of 60 steps, with the switch, the bridge's upgrade and restores in any order.
Two cases cannot be reconciled and are refused: a backup older than the log, and a later backup from below level 4 after an earlier one. Refusing at a member's first transfer was not enough, since other
members' rows would by then have the wrong zero for the later backup. The members' totals that a restore sends show it before anything is written.

Turning `transfer_feed` off and on also moves the zero, and the first version took that for a restore and stopped all credit. A zero that lies after a pair's last transfer now starts it afresh.

The log cannot say whether a backup has a member's last snatch, if that brought no bytes. The totals can: the bridge notes how many snatches the log has on that torrent since they began,
and compares that with the number that the next transfer starts from.

The lead that restoring twice raised UNIT3D's seed time was not in the log. Seeding time that was all netted left an empty transfer, so the estimate from the peer's rows was never replaced.
One restore shows it, with 10 s for 7.
