# Stated limits, and the promise that each touches

Promises are numbered as in the round's list. Those about overload and about estimation have pages of their own.

| limit | why it breaks no promise |
| --- | --- |
| K58: backups and data directories are not encrypted, and erased data stays in logs and older backups | O9 says that a backup holds passkeys and addresses. A24 promises that an erased member's passkey and peers are removed from what is served, which holds. Encryption at rest would be a feature, and the disk's or the backup store's does it. |
| K59: a ban takes up to 4 s to reach a node that is cut off | A8 is that bound. No node can do better without a round to the directory for each announce. |
| K59: a removed or replaced token still opens the status, metrics, profiles and vouching on a node without a majority | Those routes exist for when there is no majority. A node that is cut off sees the same whether or not the token was removed meanwhile, so it would have to refuse every token, and the operator could not vouch. Once it has heard, it refuses. |
| K61: a member can ask once for each of many torrents, and a passkey can be shared | The limits are promised for one member on one torrent, and hold. No total or verdict is wrong. Telling a harvester from a member with many torrents would be a feature. |
| K62: an old library parses uTP | No fault is known. The witness hears only addresses that a task names, bounds what it keeps for each, and is tested with malformed packets and a flood of openings. |
| K69: a reader of peer changes that is far behind misses an end | A18 says so. `gap` and `live_since` tell it exactly which peers have ended, and the bridges use them. |
| K69: seeding time lags by up to a day | A17 says so, and no second is lost. Reporting each announce would keep a record for good for each of 2 million peers twice an hour. UNIT3D's bridge estimates in between. |
| K70: columns that the bridges do not write | They are missing features, and the manual lists them. |
| K72: an old level's faults remain until the switch | Replicas of two builds apply one log, so they must. The changelog says which. A dead node holds the switch up until it is removed, since nobody knows its build. |
