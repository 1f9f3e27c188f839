# K1 and K2: a peer that has lost its record loses a run when it restarts

**Found by** reading the code, and shown on real processes by the tester of the core.

**How it showed.** Past three quarters of a member's quota, 1,000 of 1,500 bytes counted.

**Cause.** A peer that took turns with a record kept only its marks. Its resume was a replay of its first start, and anything within a grace of an earlier run was dropped as a straggler.

**Fix.** From level 3 it also keeps its counter's key and flags. A start after its `stopped` gets the record back, and a key that opened the run is trusted. Refusing past the quota was the other choice, and would have locked out a large seedbox for three days.

**Cost.** One more entry in the shared history at each turn of a stopped peer.

**Tests.** `TestAPeerThatLostItsRecordCanRestart` in `internal/core/torrent`.
