# The cores that HTTPS needs, and its beat

This supersedes the sizing in [whole-windows.md](whole-windows.md), and the verdict on a short beat in [what-https-waits-for.md](what-https-waits-for.md).

## Problem

The manual said 6 cores a node for 20,000 full handshakes a second. That was computed, for X25519 alone, and nobody had run it with a node dead. Two live nodes of 4 cores held about 12,000 a second against a target of 14,000, and their queue for handshakes seemed to grow beside idle cores.

All runs here had two live nodes, 2 million peers and 15 s windows that were falling due, on an EPYC machine of 32 cores. All totals were exact. *Stolen* is the seconds for which the cores waited for the host, summed over them.

## The sizing

Each row of the first three is three clusters of 4c785405, with three runs each. The last is one cluster of c87047ee.

| a second | cores a node | p99 of each run, ms | median | µs | stolen |
| --- | --- | --- | --- | --- | --- |
| 20,000, X25519 | 6 | 39, **199**, 48; 40, 38, 47; 42, 50, 46 | 21 to 26 | 465 to 496 | 27; 6; 10 |
| 20,000, X25519 | 8 | 31, 30, 33; 29, 33, 32; 34, 30, 33 | 17 to 19 | 481 to 519 | 13; 2; 2 |
| 20,000, the ML-KEM hybrid | 8 | **3 to 8% lost in all three**; **56, 84, 124**; **64, 59, 105** | 26 to 30, and 819 to 988 | 605 to 692 | 7; 2; 1 |
| 15,000, the hybrid | 6 | 46, 43, 50 | 21 to 23 | 624 to 644 | 1 |

**The third row does not show what 8 cores can do.** A client's side of the hybrid took 770 µs in a profile, so the generator needed 15 of its 16 cores, and sent 6 to 93 ms late. The nodes used 76 to 84% of theirs. The fourth row has the same load for each core, and left the generator 20 cores. It was 2 ms late.

So a core takes 1,250 handshakes a second with the hybrid, and about 1,600 without. Clients choose, so the manual says **8 cores a node**. That figure is scaled from 6, and a run of it needs a second machine for the generator.

## The beat

A node's [period](beat-by-need.md) is the share of 16 ms that its cores are busy, and that share counts its TLS process. So handshakes lengthened the beat to 12 to 16 ms, though a longer one saves them nothing.
A [patch](patches/turns-of-the-handshake-loops.patch) changed the cap in running clusters, so that the variants took turns of one window each. Nodes had 4 cores, and another cluster ran on the machine's other half.

| a second | cap | median, ms | p99 | p99 in the node and the cluster | µs |
| --- | --- | --- | --- | --- | --- |
| 11,000 | None | 23, 23, 21, 20 | 49, 53, 38, 39 | 33, 32, 25, 26 | 514 to 563, mean 535 |
| | **6 ms** | 16, 17, 15, 15 | 34, 47, 36, 36 | 19, 27, 20, 20 | 542 to 570, mean 550 |
| 14,000 | None | 25 to 230, typically 32 | 54 to 1,025, typically 87 | 30 to 39 | mean 487 |
| | **6 ms** | 21 to 48, typically 27 | 59 to 1,537, typically 88 | 23 to 47 | mean 496 |
| | 4 ms | 18 to 45, typically 28 | 65 to 289, typically 107 | 26 to 34 | mean 499 |

The first two rows are one cluster with 24 s stolen, and the others are nine turns each in six clusters with 1 to 5. **The cap takes about 6 ms off the median and the p99 while a quarter of the cores are idle, and raises no ceiling.** It costs 2 to 3% of the CPU.
It applies while the TLS process takes over half of a node's time. Slow disks and long links still lengthen the period.

### Not for plain announces

The same cap was tried at 50,000 plain announces a second on two live nodes of 3 cores.

| cap | median, ms | p99 | µs |
| --- | --- | --- | --- |
| **None** | 18, 18, 17 | 42, 46, 64 | 67, 73, 71 |
| 6 ms | 15, 15, 14 | 65, 51, 73 | 68, 80, 80 |
| 4 ms | 16, 15, 11 | 185, 84, 36 | 87, 87, 77 |

At full size on separate machines, 15% of announces took over 50 ms inside the node with no cap, 17% with 6 ms and 23% with 4. The further beats take up to a fifth more CPU, so the tail pays for the median.

## The queue beside idle cores

The patch logs each turn of each handshake loop with its thread's CPU time, and a script read the cores' idle time every 10 ms. The table covers the milliseconds in which a connection was in the queue that waited there for over 10 ms.

| | 11,000 a second | 14,000, six clusters |
| --- | --- | --- |
| Such milliseconds, of all | 1.4% | 9 to 44% |
| The cores' idle time in all | 25% | 12 to 16% |
| **Their idle time then** | **9%** | **6 to 9%** |
| A loop then was running | 40% | 55 to 59% |
| In a turn, but off its core | 26% | 19 to 21% |
| In a turn in which Go moved it to another thread | 23% | 13 to 15% |
| Ready, and waiting for one of Go's processors | 12% | 9 to 10% |
| **Parked, napping or late from a nap** | **0%** | **0%** |

Stops of the world, which lie within those, were 3% and at most 1%.

**So the queue does not grow beside idle cores.** It grows in bursts that fill them, and a mean over seconds hides those. No loop sleeps meanwhile, which is why keeping them awake had gained nothing. Perfect placement of threads could gain the last 6 to 9% in those moments, and no more.

## What stands in the way of 14,000

An announce took 448 to 515 µs at that rate, which is 78 to 90% of eight cores, and no run has met 50 ms much above 80%. A new profile of the TLS process has 76% in `crypto/tls` and its system calls, of which X25519 is 31 points and the signature 12. Accepting, replying and closing take 14%, and the relay 2%. Of its garbage, 92% is the library's.
What is left is Go 1.28's faster X25519, which saved 25 to 32 µs in its release candidate, or [the build with AWS-LC](tls-libraries.md).

## What failed

- **Collecting eight times less often in the TLS process.** Three of nine turns refused announces, and only one had a p99 under 340 ms. Each turn began by growing the heap, so first touches of memory are the likely cause, and a settled heap was not tried. Those turns may also have spoilt the ones after them at 14,000.
- **Two clusters side by side as a measure of the ceiling.** It is fair between variants, but an announce then took about 490 µs at 14,000, where one cluster on a quiet machine had taken 415 to 434.
