# F40: a peer that was long silent loses its last bytes

**Found by** the tester of the clients.

**How it showed.** After 26 minutes of silence, Transmission's `stopped` under its next id counted 0 of 30 MB. A passkey that was replaced meanwhile counted 10 of 30.

**Cause.** The record had gone to the cold log, which is searched only by peer id and keeps no address.

**Fix.** From level 3 a Transmission's latest record at an endpoint stays in its swarm for the horizon. A record in the cold log remembers which passkey its peer used.

**Cost.** One record in memory for each Transmission and torrent that stopped within three days.

**Tests.** `TestASilentTransmissionKeepsItsLastBytes` and `TestTheColdLogRemembersAPeersPasskey` in `internal/core/torrent`.
