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

## Wrong guesses

- **That any C library would beat Go.** The first timings had Go at 260 µs and OpenSSL 4.0 at 200. They were taken seconds apart, and Go's fell in a slow spell. Taking turns reversed the order.
- **That tickets could go only to clients that resume.** Of the measured clients only curl's resume, and one could guess those from the hello. That would save at most 2% of an announce, and would silently cost any other client its resumption.
