# The bridges against the sites' scheduled jobs

Read again at UNIT3D 8b88f4c81 and OPSnet's Gazelle 71b45155d, for each column of the tracker's tables that a job selects on. No site was run.

| job | selects on | the bridge |
| --- | --- | --- |
| UNIT3D's bonus | `peers.seeder`, `active`, `created_at`, `history.seedtime`, and `connectable` if a rule names it | Writes all but `connectable`, which the manual lists as missing. |
| Its warnings and refunds | `history.active`, `seeder`, `seedtime`, `immune`, `actual_downloaded`, `updated_at` | Writes them. Late credit leaves `updated_at` alone. The refund changes `downloaded`, to which the bridge only adds. |
| Its flushes | `peers.updated_at` and `history.updated_at`, after two hours | Writes the time of the announce. An interval is at most 45 minutes. |
| Its recounts | `peers.left`, `active`, `visible`, `history.completed_at`, `actual_uploaded` | Writes them, so the recount agrees. It counts one snatch for each member, as it does beside UNIT3D-Announce. |
| Its bookmarks, reseeds and seedbox tags | `completed_at`, `history.seeder`, `peers.ip` | Writes them. |
| Gazelle's bonus, statistics and seeding times | `active`, `remaining`, `mtime`, `timespent`, `connectable` | Writes all but `connectable`, whose default of 1 passes. |
| Its reaper and its drain of peers | `last_action`, `mtime` | Writes them. |

Nothing new was found.
