# The largest site on separate machines

## The questions

Only one node has held 25 million peers with the [new swarms](swarms-in-place.md), and its files were in memory. One machine cannot answer these:

1. Do three nodes of 4 cores and 8 GiB hold that site and a storm, when each has a disk and a page cache of its own, and only 8 GiB for both?
2. What do a dead node, a seedbox host's reboot, a backup, a restart and a power cut cost there, over a real network?
3. Does the rate grow with the nodes? Twelve machines with 100 million peers should carry 3.4 times the rate of three.

Three nodes and three generators answer the first two, and twelve of each the third. A bare handler on the same machines shows what is the network's.
