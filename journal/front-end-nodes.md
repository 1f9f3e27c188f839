# Front-end nodes

## The problem

A TLS handshake is most of an announce's cost, and the only way to add handshakes was to add a full node, with a disk, every passkey and a vote.
Sites also want the machines that members see to hold nothing.

## Options

Only the third was built, so the first two have no numbers.

1. **Copy the directory to the front-end node,** with passkeys hashed, and let it submit commands. That was the plan. But such a node holds every member's row and every torrent,
   and its credentials can submit an announce for any member, with any multiplier. The trace of announces and the slot limits would need a second way into the cluster too.
2. **An ordinary proxy,** which already works. It loses the time that a request has waited, on which counting relies, and it cannot be revoked from the cluster.
3. **Stretch the relay of the TLS process across machines.** The front-end node runs the same ports, and a node runs the same handler. Authentication, bans, tickets,
   admission by memory and splits then need no new code, and the front-end node has no table of passkeys at all. The cost is that a node still parses each request, wrong passkeys included.

## Decisions

- **A token, and no certificate.** A certificate from the cluster's authority would pass replication's handshake. The link shares the peer port, so nodes need no new setting,
  and is told apart by its first byte. The token ends in the authority's public key, by which the front-end node knows a node.
- **Age without a shared clock.** Each batch from a node gives a lower bound on that node's clock, and requests are stamped by the best bound. Time in the network or in a paused process
  thus counts toward staleness. It does not count toward the waits by which a node sheds, or one distant front-end node would cause shedding for all.
- **One node for each member,** by rendezvous hashing of a keyed hash of the passkey, so that more front-end nodes do not multiply a rate limit.
- **A lost link's requests are resent** for up to 3 s, with their age, since libtorrent never repeats a `stopped`.

## What failed

A request crosses two relays, and at first both kept its number in one field. Plain HTTP and the link's own tests passed, while the TLS process ended on nearly every reply. The test with real processes found it.

## Measured

aria2 moved 4,000,000 bytes between two members through a front-end node over HTTPS, and exactly that was counted.

Load was measured only on a machine that other work had overloaded, with three nodes and each front-end node on one core, and a full handshake for each announce.
These are the nodes' processor times for an announce at 1,500 a second, where their idle work is a large part of each figure.

| served by | µs in four runs |
| --- | --- |
| the nodes themselves | 1,334, 1,320, 1,183, 1,232 |
| one front-end node | 862, 836, 587, 681 |
| two | 831, 800, 654, 845 |

So about 60% of the cost stayed on the nodes. Offered 3,000 a second, one front-end node lost 20% and 33%, and two lost none, but waits were seconds and the generator lagged.
That does not show a ceiling. Every total was exact in the five benchmarks that reached their check; the sixth was ended by a time limit first.
`benchmarks/run.sh front-ends COUNT --search` measures the ceiling on a quiet machine.

## How the rate grows

Three nodes and each front-end node had one core of a shared Xeon, with `crypto/tls` and a full handshake for each announce. Each cell is p99 in ms, from one run of 4 s. No total was wrong.

| a second, for each front-end node | 1,400 | 1,800 | 2,200 | about 2,650 |
| --- | --- | --- | --- | --- |
| One | 55 | 44 | 4,031 | 4,710 |
| Two | 38 | 53 | 2,970 | 4,383 |

So a second one doubles the ceiling, from about 1,800 to 3,600. The nodes then used 1.2 of their three cores, and only 0.2 more than at half the rate. More than two were not measured, for lack of cores.
