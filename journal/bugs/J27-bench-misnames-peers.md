# J27: The benchmark's witnesses misname its peers

**Found by** the tester of clients' records.

**How it showed.** With kept connections and no fault, 18 of 2,000 honest members ended suspect.

**Cause.** Its witnesses always reported a member's own loopback address. A kept connection, or one to another machine, comes from another.

**Fix.** A peer that a witness watches announces on a new connection from its own address, where members have those. Against other machines the reports name the generator's address.

**Cost.** On one machine up to 20 peers for each witness no longer use kept connections, which is under 1% at full size. A generator behind a NAT still needs `--as-proxy`.

**Tests.** `TestWitnessesNameTheirPeersAsTheTrackerListsThem`.
