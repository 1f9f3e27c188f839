# A flood of uTP openings takes a witness's memory

**Found by** the tester of witnesses and conviction, as a lead.

**How it showed.** 580,000 SYNs from one member in 25 s took the process from 56 to 974 MiB.

**Cause.** The library keeps each connection, with up to 3 MiB of buffers, for two minutes even after it has ended.

**Fix.** Before the library sees a datagram, each host is held to 1,024 openings and 16 MiB of unread payload in two minutes, over all the machine's ports.

**Cost.** A neighbour can use up its address's share, and the member must then call by TCP.

**Tests.** `TestAFloodOfUTPOpeningsGetsNoMoreConnections` and `TestTheThrottleBoundsWhatNobodyReadsForEachHostAndForgets` in `internal/witness/wire`.
