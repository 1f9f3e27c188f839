# A torrent that Transmission removes and adds again at once lost bytes

**Found by** the tester of the clients, in plain use of Transmission 3. Release 79328b7 has it too.

**How it showed.** A script removed a torrent and added it again within a second, as for a new passkey. Of 10 and 33 blocks, 33 were claimed, for seven daemons of eight. The new peer could also be unlisted until its next announce.

**Cause.** The new torrent has the old key, a new peer id and no tracker id, and its `started` does not wait for the old one's `stopped`. If it came first, it joined the chain like an added tier, and its tracker id lacked what that `stopped` then added.
If the old peer id was young, its `stopped` was also taken for the end of the new one's run.

| option | verdict |
| --- | --- |
| Give the new peer id a chain of its own | Not run. A URL that is added during a pause starts alike, and the old tier then carries bytes into the new id. Only the same URL would be safe, and a new passkey changes it. |
| Count the late `stopped` beside the mark | Not run. Its retry under the new id would count again. |
| **Put the new line on top of what the earlier id reports** | Chosen. A client that echoes the reply to that start under the same peer id has drawn it later, so the order is known. |

**Fix.** The chain remembers the last two peer ids that joined with a start and no tracker id. The id before raises their base, and an announce that echoes the reply to such a start counts from there.
The late `stopped` leaves the new id's heads as though they had come after it, counts no more than its own line or counter shows, and goes to its own record.

The first version kept one such id, and lost a run between two quick removals. Without the last three rules, a failure soon afterwards made 25 of 32,000 histories newly too high, and 54 with the heads' rule alone.

**Measured** on new seeds, from 1,030,000,000. The generator now removes and adds torrents, half of the time with other URLs. Each row has 4,000 histories of versions 3 and 4. In "trouble" a fifth of the requests or replies are lost.

| habit | too low, before and after | too high |
| --- | --- | --- |
| One URL, two, two with one name, one or two that verify when done (20,000) | 12,230, 0 | 0, 0 |
| A slow URL | 1,694, 0 | 2, 1 |
| URLs are rearranged | 2,398, 33 | 0, 0 |
| The same, with slow ones | 1,848, 97 | 1, 0 |
| Failovers | 2,671, 866 | 0, 0 |
| One URL in trouble | 2,259, 161 | 3, 1 |
| Two URLs in trouble | 1,903, 15 | 0, 8 |
| A backup URL in trouble | 2,413, 742 | 7, 1 |
| URLs are added in trouble | 2,100, 290 | 61, 17 |
| Two slow URLs are rearranged in trouble | 1,675, 374 | 24, 20 |
| Made deaf (8,000) | 3,241, 2,761 | 2, 2 |

So one habit has eight more totals that are too high, beside 1,888 fewer that are too low. Of 248,015 histories without a removal, 34 became exact and 2 too low, all with slow URLs that are rearranged. None became too high.
The tester's script passes on real daemons.

**Tried, and not kept.** Taking the removed torrent's tier for gone made 327 of 32,000 more histories exact, all with failovers, and 12 too high.

**Cost.** About 25 bytes in the records of a Transmission that has had such a start. Earlier records decode as before.

**What is left.** A failure before the new id's first periodic announce can still lose the old one's last bytes, and several can count too much. A client that is made deaf is as wrong as at any quick resume.
`TestKnownBugAFailureSoonAfterAddingATorrentAgainLosesBytes` and `TestKnownBugFailuresAroundAddingATorrentAgainCountTooMuch` show the first two.

**Tests.** `readded_test.go` in `internal/core/torrent`.
