# A large swarm's peer list lacked live peers and repeated others

**Found by** the tester of stress.

**How it showed.** Half the lists of a changing swarm of 20,000 lacked a steady peer, and half had one twice.

**Cause.** Pages were read by their offset among the listed peers, which shifts.

**Fix.** From level 3 a torrent is read from its last record to its first, as the peer changes are, so no record slips behind the reader. A member's list is paged by info hash. The node drops repeats. Shards below level 3 know only offsets, so there the pages overlap by 500.

**Cost.** The list is sorted.

**Test.** `TestAPeerListHasEachSteadyPeerOnce` in `internal/api`.
