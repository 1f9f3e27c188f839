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
