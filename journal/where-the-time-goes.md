# Where the time of an announce goes

## The question for separate machines

Every profile so far had three nodes and the generator on one machine and one disk. With a machine and a disk for each node, which stage of an announce makes the p99, how busy are the machines when it passes 50 ms, and how far is that from a bare handler on the same machines? Three nodes and three generators of 4 cores each can answer that.
