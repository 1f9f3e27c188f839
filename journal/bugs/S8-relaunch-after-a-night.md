# S8: A client that is relaunched after a night loses its first announce

**Found by** the developers, as a limit of [counting a relaunch](../first-announces.md).

**How it showed.** If the `started` of a new launch was lost, its first announce counted only while the last launch was still in the swarm, which is about four intervals.

**Cause.** An ended record goes to the cold log under its peer id and without its address, so the next launch could not find it.

**Fix.** Under `RelaunchesOutlastANight`, a measured client that has echoed and was not replaced also leaves its record's key under a 16-bit hash of each of its endpoints. The account has always held such a hash, so the log learns nothing more about anybody. A new client with bytes follows that key if the swarm has no record at its endpoint, and all other conditions stay.

**What is left.** A launch that passes the last one's counters, one at a new address, and one whose last launch never echoed still begin at a base.

**Cost.** One more cold entry of 28 bytes for such a client, of which about five are in memory. It counts toward its member's quota of records, and in the statistics' `peer_records`.

**Test.** `TestARelaunchAfterANightCountsFromZero`.
