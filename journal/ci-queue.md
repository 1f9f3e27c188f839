# One queue for CI, and clusters in virtual time

## The problem

CI took 1,846 s on 32 cores, and twice refused good work. It had eight stages, each of which waited for its slowest step. It ran the quick tests twice, and tests with real timers shared their cores with whatever else was in their stage.

## The queue

| option | verdict |
| --- | --- |
| Stages, with a cap on the steps at once | What we had. See [the load of its steps](load-in-ci.md). |
| **One queue, in which each step is pinned to cores of its own** | Chosen. |
| The same, with the steps that read no clock spread over all cores at idle priority | Not built. It would use the third of the processor time that reserved cores leave idle. But every core would then be busy all the time, so on a shared host the tests with real timers would lose time to steal and to caches. That is the chance failure that the queue is meant to end. |
| Letting small steps pass one that waits for cores | Not built. A step of ten cores would wait to the end. |

The long tests are found by their call of `longtest`, and named with `-run`, so no quick test runs twice. The README's command still runs as it is printed, after the packages that read no clock have passed and are cached.

The first run, from a cold cache, took 1,550 s and about 24,000 s of processor time. So 32 cores cannot do this work in under 12 minutes, however it is packed. It showed four mistakes.

- A first step built everything on all cores, and for its last 40 s one compiler of C ran alone. Steps that need no server now start at once.
- The API's tests took 624 s in one process under the race detector. They now run in three.
- The builds for other platforms took 331 s, and had been guessed short and put last.
- A test gives libtorrent 5 s to answer a trial. It failed when 16 tests shared five cores, and then waited for 8 minutes. The cause was not traced further. It now has cores of its own, and its limits are unchanged.

With those mended, a run from a cold cache took 1,220 s, which misses the aim of 900. One test failed in it, because its node's port was taken. A port is reserved by the process that picks it, so those that `restore` picked were free for others once it had ended. That cause is by reading. Whoever starts such a cluster now reserves its ports again.

In the first run these took the most processor time, in seconds: the race detector 4,300, the simulated communities 2,500, the planted bugs 1,700, the five upgrades under load 1,300, the real clients 1,400, and the builds for other platforms 1,000.

## Virtual time

Forty tests of whole clusters now run under `testing/synctest`, with a network in memory that takes 2 ms each way. They need two hooks: the dial, and the machine's uptime. They take about 35 s on two cores. They passed 12 of 12 runs while `tools/stall` froze them for up to 1.5 s at a time, and one under the race detector.

| tried | result |
| --- | --- |
| Disks in memory for every node, as the prototype had | Not needed. Time stands still during a system call, so the tests that copy and delete real files run unchanged. |
| Those files on the machine's disk | They passed, but virtual time lets the writers sync as fast as the disk allows. `TestKillingEachNodeLosesNothing` took 31 s, against 5 in `/dev/shm`. |
| All the package's tests | The ones that make a table's write fail never ended. Pebble retries a failed flush without waiting, and a goroutine that never waits stops virtual time. A failed compaction could do the same by chance, so every test that harms an archive keeps real time. Those also keep real sockets covered. |

Each test has a process of its own. That was a precaution against channels in libraries' global pools, which may not pass between bubbles, and the race detector [wants it too](race-detector-in-ci.md). The tests of real processes, in `endtoend` and `blackbox`, cannot use virtual time at all.
