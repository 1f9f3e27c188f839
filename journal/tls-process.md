# TLS in a process of its own

**Superseded in part:** the node [keeps all its processors](what-https-waits-for.md), and the queue saves its oldest connections while it can.

## Problem

With a full handshake for each announce, three nodes of 2 cores used no more CPU than nginx, but their ceiling was half of its. At 8,000 a second the slow
seconds were exactly every third, which is the collector's beat. Handshakes made 85% of a node's garbage, 100 of 120 MB a second. A trace of that node, two thirds busy, showed:

| | calm | while marking, 0.2 to 0.4 s | while sweeping, 0.1 s |
| --- | --- | --- | --- |
| The collector's share of both processors | 0 | 25 to 30% | 30% |
| Longest wait of the Raft loop or a link for a processor, in 100 ms | 2 to 12 ms | 10 to 37 ms | 6 to 20 ms |

An announce takes about ten such steps. Go has no way to slow marking down, and sweeping grows with the garbage. So a cheaper heap alone could not do it:
after the ledger's rows and the swarms had moved into large arrays, the slow seconds were still every third.

## Options

Commits `bddbb8e` to `e6cc7a2` have both designs and a switch for each variant, read while the node runs. Each figure is one 9 s run with 2 million peers and
15 s windows. Two clusters ran side by side on an otherwise idle EPYC (family 25, model 1), whose speed drifted by a tenth. So only large differences count.

| at 8,500 a second | p99, ms | CPU for each, µs | verdict |
| --- | --- | --- | --- |
| nginx | 35, 57, 81, 82, 118 | 609 to 649 | Its ceiling there was about 7,800. |
| In the node, with the new queue | 563, 111, 342, 48 | 518 to 570 | No |
| The same, with slices of 0.7 ms or a yield that lets a processor steal work | 152, 454, 831 | 546 to 564 | No |
| The same, on three processors | 57, 181 | 563, 595 | No |
| The same, on huge pages | 70 | 535 | No: inside the noise, and memory would not go back. |
| A child process | 370, 110, 83 | 588 to 620 | |
| The same, with slack on the timer of Go's monitor thread | 135, 123, 51, 55 | 580 to 590 | No: at most 10 µs, and the node would have to start itself again. |
| That, with short kernel slices for the node, or a lower priority | 39; 79 | 589; 577 | No: neither helped when the cores were full. |
| That, with twice the garbage between collections | 42, 56 | 568, 579 | No: 140 MB more. |
| That, forwarding every 4 ms and not 8 | 108 | 615 | No |
| **That, with the node on one processor** | 53, and no announce over 135 | 535 | **Chosen**, without the slack |

The storm decided between the two designs. At 17,000 a second on two nodes of 4 cores, p99 was 54 ms with the child and 1,973 without.

The child at first cost more than the collections that it saved. Two runtimes each took both cores for their own. The node, now mostly idle, woke a
second thread for each goroutine, and made 10,000 context switches a second. So it keeps to half of the cores while the child is busy, and takes them
back if it fills its half, as in an import or a flood on kept connections. The node's background work could not see the child either. It now stands back for 100 ms
after a handshake was delayed. At 10,500 a second p99 was 93 ms with that, 0.2 to 2.3 s with 20 ms, and 1.2 s or more with none.

The prices are a second process, and a relay of 350 lines. The child ends when its socket to the node closes, so `kill -9` of the node frees the port. A pause of the child alone
would make old requests look new, so its batches carry the system's clock, and a gap in them ages what follows.

## The queue

The queue served the newest first once the oldest had waited 100 ms. That never helped p99: by then all had waited over 50. Now a connection that has
waited 20 ms goes behind those that have not, so a shortage makes late only as many as it cannot serve. The trials used 15 ms, and do not show a gain. In
the node, p99 was 447 ms with the old threshold between runs of 48 and 342. With the child it was 40 in one run with no window due. The case for it is the argument alone.

## Cheaper handshakes

Of 250 µs in `crypto/tls`, X25519 takes 122 and the signature 46. Nonces by RFC 6979 save 6 µs and 2 kB. They were [rejected before](tls-handshakes.md) for fear of fault
attacks, but those need one message signed twice, and a server signs its own fresh random number. X25519 has no hook, and a faster one waits for Go 1.28.

## What failed

- **A lower priority for the child,** or `sched_yield` after each handshake. At 10,500 a second 2 to 10% were reset, against under 1%. The node's collections and
  finalizing then took all that they wanted.
- **The first trials were at 10,500 a second,** where nginx too was full. They showed little but the two failures above.

## Wrong guesses

- **That the kernel would schedule better than Go.** In the node, the median at 10,500 a second was 17 to 25 ms, and with the child 27 to 36. Busy processors wake nobody.
- **That the storm's benchmark was the design's.** It opened a connection for every announce and resumed each session. The design has four in five open one, and libtorrent
  never resumes. `--connection mixed --no-resume` is that.

## The result

Commit `b88af4c`, in three searches beside nginx, had ceilings of 7,600, 7,641 and under 5,569 a second. nginx had 7,600 beside the last of those. Its other two searches were cut off,
one passing 7,641 and one failing 6,953. Release `36a7eba` passed 5,000 twice in three, and never 6,500. So the two are about level, and ours is not reliably so.

Their tails differ in kind. nginx is at 10 ms until its cores are full. We do better near saturation, with a p99 of 60 to 87 ms at 9,500 against 207 to 352, but have 40 to 50 ms already at 6,400, and
in the bad search 54 to 70 in one run of two or three at any rate. That was not traced. The likely cause is the choice above: on one processor, marking and sweeping hold up every step of the node.
Halving only from a busier child, or taking all cores for a collection, would be the next trials. One run was thin evidence for that choice.

The storm is short of CPU on that machine. An announce costs 400 µs, so 20,000 a second need all eight cores that survive. It passed at 15,000.

A node that was killed and restarted at once could find its port still held by the old child. The child now tries again for a while.
