# Shorter slices for a node's threads

## Problem

In an execution trace at full size with a node dead, goroutines that have 0.1 ms of work "ran" for 3 to 6 ms at the 99th percentile. A node has four processors, and the network's tunnel and the kernel take a core that Go does not see. So in a busy stretch the kernel parks one thread behind another for its slice of 2 or 3 ms, and that thread may hold the Host, a link or the port's loop. An announce passes about a dozen such steps on two nodes.

## Options

Since Linux 6.12 a thread may choose its slice without privileges, and its weight stays the same. The slice of running nodes was changed every few seconds, so that all three met the same background work. Times are those inside the node.

| slice | separate machines: over 50 ms | mean, ms | one machine, 85% busy: over 50 ms | mean, ms | µs of CPU |
| --- | --- | --- | --- | --- | --- |
| The kernel's | 3.7% | 24.0 | 0.88% | 15.7 | 44.5 |
| 1 ms | 2.9% | 23.5 | 0.20% | 15.4 | 44.5 |
| **0.4 ms**, and 0.3 on one machine | **2.1%** | 22.7 | 0.29% | 16.0 | 44.7 |

On separate machines two live nodes took 50,000 announces a second at full size, for 70 s with each slice. On one machine, two nodes of 2 cores shared those with the generator, at 45,000 a second and for 27 s each. Each is a single run. With idle cores, the means were 8.8, 8.4 and 8.8 ms.

Three alternating runs of the builds themselves showed nothing about the tail, since I chose a rate that overloaded both: 100,000 a second, with the generator on the nodes' 8 cores. Leaving out a pair in which the host was contended, the medians were 358 and 752 ms without and 361 and 409 with, at 44 and 45 µs against 44 and 46. HTTPS was not timed with and without.

The node sets the slice where it sets its [timer slack](monitor-thread.md), and its TLS process inherits it. An older kernel, a filter of system calls that refuses, or a policy that the operator has chosen leaves it as it was.
