# The bridges wrote refused announces as activity

**Found by** the fifth tester of the clients and connectors. 79328b7 has it too.

**How it showed.** A disabled seeder's client went on announcing. On Gazelle that kept `last_action` and `mtime` fresh, so a torrent with no seeder was never reaped. On UNIT3D it kept `history.updated_at` fresh, so no hit-and-run warning came.
The old trackers write nothing for a refused announce.

**Cause.** Such an announce is still counted, so it moves the peer's `last_at`. Its row could not be told from a `stopped`.

**Fix.** From feature level 3 the row has `refused`, and the bridges then end the peer and leave its times alone.

The first form left its counters alone too. The tester of that fix showed that a download which ended while no bridge ran then never reached the peer's row.
So the counters are written, and seeding time gives a Gazelle torrent its first `last_action`. The times can still be older than the last acknowledged announce, by as long as no bridge ran.

Leaving the times alone for any peer that the site already shows as inactive needs no new field. But it would miss a short run while no bridge ran, and UNIT3D deletes stopped peers' rows.

**Tests.** `TestAChangeSaysThatItsPeerIsRefused` in `internal/core/torrent`, and `TestARefusedAnnounceIsNoActivityOnTheSite` and `TestWhatAPeerSaidBeforeItWasRefusedReachesTheSite` in `internal/endtoend`.
