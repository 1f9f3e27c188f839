# Which library shakes hands

## Problem

The handshake is two thirds of the TLS process. A prototype with its own handshake and assembly cut a bare request from 287 to 108 µs, but this port carries every passkey.
So the protocol has to stay in a maintained library, with nothing secret reused or computed ahead.

## Options

Each figure is the server's share of one TLS 1.3 handshake, a ticket, a request and its reply, in memory, in µs on a 2.8 GHz Xeon. It is the first decile of the best of two or three runs.
The machine was busy, and at times everything on it ran 1.5 times slower.

| | P-256 | with ML-KEM | RSA-2048 | verdict |
| --- | --- | --- | --- | --- |
| **`crypto/tls` 1.26** | 165 | 245 | 1,317 | The default |
| The same without tickets | 161 | 239 | 1,309 | No: 4 to 10 µs, and new curls resume. |
| The same with its usual random nonces | 174 | | | RFC 6979 stays. |
| The same on BoringCrypto | 181 | 263 | 763 | No |
| OpenSSL 3.0 | 239 | lacks it | 504 | Refused by the build, for want of ML-KEM |
| **OpenSSL 4.0** | 200 | 260 | 473 | An option, for RSA |
| BoringSSL of Android 13 | 173 | lacks it | 706 | No |
| wolfSSL 5.5, as Debian builds it | 269 | | | No |
| **AWS-LC 5.11** | 89 | 111 | 369 | An option |

`crypto/tls` has little left to give through its interfaces. X25519 is 54% of it and has no hook. The signature is 18%, so a signer of our own could save about 10 µs, for unreviewed code
that holds the key. Allocation is 10%, nearly all inside the library. The server's flight was already one write, and the coroutines already keep their stacks.

OpenSSL and AWS-LC share an interface, so one binding serves both, under the build tag `libssl`. The library works on memory and never sees the socket. The queue, the loops, the PROXY protocol,
deadlines and renewals are thus written once, and their tests run on either build. `BenchmarkHandshake` times the binding, with a chain of two. These are all three runs:

| | P-256 | with ML-KEM | RSA-2048 |
| --- | --- | --- | --- |
| `crypto/tls` | 199, 192, 291 | 309, 286, 491 | 1,391, 1,350, 1,437 |
| OpenSSL 4.0 | 385, 242, 232 | 318, 675, 307 | 528, 578, 529 |
| AWS-LC 5.11 | 112, 108, 108 | 250, 240, 143 | 385, 594, 405 |

In a cluster at 1,300 a second, on oversubscribed cores, the TLS process took 408, 411 and 405 µs with AWS-LC, against 453, 462 and 530. At 1,800 a second it took 343 and 326 against 501 and 450,
and 594 and 626 with OpenSSL. What remains with AWS-LC is mostly the kernel's.

OpenSSL writes its ticket after the client's Finished. Sent at once, that would be one more packet, and would hide how long a request had lain in the kernel. So it waits for the reply.

We found no package of AWS-LC for Debian 12, so only OpenSSL can be tested in CI. The same tests passed on AWS-LC by hand, and curl, OpenSSL's client and libtorrent connected to both.

## At the ceiling

Three nodes had one core each, and nginx the same three cores of a shared Xeon. Every announce made a full handshake with X25519 and P-256, from 20,000 peers. Each cell is one run of 5 s, with p99 in ms and then µs over all nodes. No total was wrong.

| a second | nginx 1.22 | 521483f7 | now, `crypto/tls` | now, AWS-LC 5.11 |
| --- | --- | --- | --- | --- |
| 2,500 | 10; 781 | 66; 1,008 | 72; 1,005 | |
| 3,200 | 39; 783 | 198; 870 | 54; 819 | 35; 634 |
| 4,000 | 214; 737 | | 684; 733 | 36; 566 |
| 5,000 | 1,064; 708 | | | 77; 512 |
| 6,200 | | | | 2,949; 495 |

The ceilings are thus near 3,300 for nginx, 3,100 for Go and 4,000 to 4,600 for AWS-LC, and by CPU the cores are full at 4,200, 4,100 and 6,100. Later runs of AWS-LC at 4,000 had 49 ms and, while the generator itself lagged, 2 s.
That is enough for the release archive to carry this build too. **The target of 1.5 times nginx was not shown.** Nodes of two cores should do better, since a node's fixed costs weigh half as much, but there were too few cores for their generator.

With one node dead, two of one core took the following, in runs of 4 s with 5,000 peers. The machine was quieter by then, so these do not compare with the first table. Cells are p99 in ms, for each run.

| a second | 521483f7 | now, `crypto/tls` | now, AWS-LC |
| --- | --- | --- | --- |
| 2,600 | 32, 44 | 30, 37 | 31 |
| 3,200 | 46 | 41, 41 | 31 |
| 3,700 or 3,800 | 71 | 70 | 33, 44 |
| 4,200 or 4,400 | 235 | 49 | 45, 32 |
| 5,200 | | | 54 |
| 6,000 | | | 49 |

That is 1.0 to 1.3 times the old ceiling with Go, and 1.4 to 1.9 times with AWS-LC. **The target of twice was missed.**

| share of the TLS process | `crypto/tls` | AWS-LC |
| --- | --- | --- |
| The library, with its allocations | 68% | 58% |
| System calls on connections | 17% | 22% |
| The rest: loops, relay, scheduler, collector | 15% | 20% |

These shares are rough, from one profile each, and the second is from before its buffers were reused. Little is left outside the library and the kernel.

| change | gain |
| --- | --- |
| Reusing the buffers beneath libssl, and calls that cgo need not check | 171, 169 and 179 µs against 182, 174 and 180, which is near the noise |
| Replies sent by the loops, and no system call that wakes the monitor thread | Not timed apart |
| Requests gather for 4 ms, and no longer until a multiple of 8 | Not timed apart. The cluster's beat is not aligned to the clock. |
| A larger cache of glibc's `malloc`, which is 8% of the process | 179, 177 and 165 µs. Not taken. |

## Wrong guesses

- **That any C library would beat Go.** The first timings had Go at 260 µs and OpenSSL 4.0 at 200. They were taken seconds apart, and Go's fell in a slow spell. Taking turns reversed the order.
- **That tickets could go only to clients that resume.** Of the measured clients only curl's resume, and one could guess those from the hello. That would save at most 2% of an announce, and would silently cost any other client its resumption.
