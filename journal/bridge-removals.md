# A table that is being loaded looks like one that was emptied

A tester emptied `torrents` for eight seconds, as a loader does, and a pass unregistered all 200. Seeders' tools delete files on that answer.

| option | why not |
| --- | --- |
| Refuse only an empty table | A loader spends most of its time on a table that is partly there. |
| Stop the whole pass | A banned member whose call was lost would be served until the operator came. |
| Remove after two passes agree | A stalled loader agrees with itself. |
| **Hold that table's removals, and ask** | Built, for over 100 rows and over 5%. |

These were compared on paper. Three more cases came from asking what else a load looks like:

- With UNIT3D's `groups` empty, every member's row is there and reads as disabled. So rows that are switched off count too, and so do tokens.
- Near its end a load lacks under 5%. Once a table is held, it stays held until two passes find the same number missing, or none.
- The exporter's joins dropped the figures of a torrent that was missing for the moment. Those now wait until a whole pass has held nothing back.

An approval names the number that the operator saw, so one given for a pruning does not cover a load that began since. It serves for one pass.
A first pass that meets a load in its last 5% still removes those rows until the next, and nothing tells that from ordinary deletions.
