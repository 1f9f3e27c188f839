# The cost of a census

At 25 million peers, `sharing.(*Census).Add` took 21 to 29% of the directory leader's CPU. It walked a linked list of up to 48 sightings for each peer, with a cache miss for each, also once the member's list was full.

| one `Add`, among 40,000 members, on a shared Xeon | linked lists | **a slice for each member** |
| --- | --- | --- |
| Every peer has a port of its own | 2,384, 2,266, 2,321 ns | 438, 465, 388 ns |
| A member has two clients | 102, 83, 87 ns | 74, 71, 71 ns |

The first row is mostly the filling of the lists. After that a peer costs one lookup. A set of all sightings was not built: it would need two lookups for the usual peer, and twice the memory.

A full census takes 208, 97 and 100 MiB with 1, 5 and 17 sightings for each member, where it took 147, 84 and 80.
Counting a member's separate clients is greedy, and now sees its sightings in another order. So the list of shared passkeys differed in 35 of 300 random censuses. Neither order is more right.

`Findings` sorted up to two million sightings twice, with no place to stop. The first sort is gone, and the second is in 2,048 parts by network, between which it pauses.
