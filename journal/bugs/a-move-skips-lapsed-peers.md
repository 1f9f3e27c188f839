# A move from UNIT3D left out the peers that had lapsed

**Found by** reading, and checked against UNIT3D's `AutoFlushPeers` and UNIT3D-Announce's `announce.rs` and `store/torrent.rs`.

**How it showed.** A peer's row had 1,000 bytes and `active = 0`. After the move its client announced 1,700 and 1,800, and 100 were counted. The old tracker counts 800.
The site marks a row inactive after two hours, so a move that keeps the old tracker down for that long lost every peer's base.

**Cause.** The bridge read only active rows. The site keeps a lapsed one for two days, and its tracker counts on from it.

| option | result |
| --- | --- |
| Import them as live peers | Not built. They would be listed, and take download slots. |
| Import them with `event=stopped`, as the tracker read that | It counted 1,800 for rTorrent's id, and for four of the five ids that were tried if the next announce was a `started` with the run's bytes. |
| A base whose run goes on, and that is not listed | Right for its own id. A Transmission that had crashed and was launched again had 700 of 1,700, since its `stopped` might have ended the old run. A crashed leecher that came back as a seeder got a second snatch. |
| **The same, and it says nothing of other launches** | Built. |

**Fix.** From feature level 3 a `peer` line with `event=stopped` is such a base, and UNIT3D's bridge sends its inactive rows so. Below level 3 it leaves them out as before.
A Transmission's `stopped` under its next peer id goes on from the row only if the member has no other Transmission in the swarm, since the site stores no key that would tell them apart.

The tester of the change found two faults in its first form, and both are mended. It looked for other launches only at the same endpoint, so a `stopped` of one that had moved counted 9,000,100 bytes for 100 (`TestAnInactiveImportIsNoBaseForALaunchThatWasPaidElsewhere`).
And 128 inactive rows filled a member's share of the swarm, so that its live row was dropped. They now stop at 64 (`TestInactiveImportsLeaveRoomForALivePeer`).

Gazelle has no such mistake. Ocelot leaves a lapsed peer's row active.

**Cost.** A move loads up to two days of ended peers more. No stored format changes.

**Tests.** `TestAPeerThatHadLapsedAtTheMoveCountsOnFromItsRow` in `internal/endtoend`. `TestAnInactivePeerIsImportedAsABaseThatItsRunGoesOnFrom` and the three after it in `internal/core/torrent`.
