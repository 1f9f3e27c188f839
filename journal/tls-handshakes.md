# Handshakes that yield, and refusal before the cryptography

## Problem

Real sites announce over HTTPS, and libtorrent makes a full handshake for every announce. At `36a7eba` each connection got a goroutine, and shook hands
before admission saw it. Thousands of runnable handshakes then competed equally with Raft. At four times its ceiling the cluster held 6 to 10 elections
in a run, and with an RSA certificate it acknowledged between nothing and a half of its ceiling. The ceiling itself was about half of nginx's.

## Options

CPU for one full handshake (X25519, P-256) and a fixed reply, on two cores of an EPYC, at 4,000 a second. Differences under 15 µs are noise.

| option | µs | verdict |
| --- | --- | --- |
| nginx 1.22 | 415 | The baseline |
| A goroutine for each connection | 335 | What we had |
| The same behind a semaphore | not built | A handshake would hold its place across the client's round trip, and a free place still wakes a thread. |
| Kept goroutines, raw accepts, and one closing packet | 318 | |
| **Handshakes as coroutines of one loop for each core** | 287 | Chosen |
| The same without session tickets | 277 | No: clients on a new curl resume. |
| Deterministic signatures (RFC 6979), timed alone | 6 less | No: too little to leave the library's default for. |
| The same with another X25519 | 253 | No: it means patching the standard library. Go 1.28 brings most of it. |
| Refusing the post-quantum hybrid | 302 against 374 | No: a recorded passkey stays valid for years. |
| **Asking a client that opens with P-384 for X25519** | 427 against 1,142 | Chosen, at the price of one more round trip. |
| Reused ephemeral keys, or a record layer of our own | not built | Unsafe |

A loop gives way by sleeping in Go's network poller, which a processor consults only when it has nothing else to run. `runtime.Gosched` would not do: the
global queue comes before the poller, so Raft's links would go unheard.

Connections wait in a queue before any cryptography, since only Transmission resends a refused `stopped`. A plain first-in queue under overload serves everyone
after 3 s. So the newest goes first once the oldest has waited 100 ms, and the oldest is reset. The wait counts towards the grace, because the client read its
counters before it connected.

## What sets the ceiling now

The handshakes have since moved to [a process of their own](tls-process.md), which also changed the queue's threshold and the nonces.

A handshake leaves 48 kB of garbage inside `crypto/tls`, so a busy node collects on every 3 s beat. In a profile at 3,000 a second on two cores (EPYC,
family 25) handshakes were 54% of the node, and X25519 alone 23%. Marking 1.1 million live objects took 230 ms a cycle. Go gives marking a quarter of the
processors whatever else waits, so above three quarters busy a backlog grows for half a second, and one of 50 ms fails the run. The cure is fewer live
objects. Over half are a swarm's arrays, and a fifth the ledger's rows.

## What failed

- **Starting collections without `runtime.GC`,** whose second sweeper keeps a processor from polling, and waking in the poller while marking. In a small model on two
  processors that cut the slow requests from 14 to 8 ms. On a real cluster at 7,500 a second, in five alternations on an overloaded host, p99 was 97 to 843 ms
  without and 651 ms or worse with. Commit `6e5d4ef` has it.
- **A distant goal for the heap, huge pages, and submitting every 1 or 16 ms** (commit `e268634`). None stood out from the noise. With the collector off, touching new
  memory in a virtual machine cost more than collecting.
- **The old release's elections did not recur** in two overloads at 24,000 a second, so that gain rests on the earlier runs. Member reads under overload did fall, from
  3.6 to 4.9 s at p99 to 0.3 to 0.4.
