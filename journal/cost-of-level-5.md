# What the fixes of level 5 cost

The fifth release and 40ace650 took turns three times on a separate machine with 32 cores. No total was wrong.

    benchmarks/run.sh cluster --rate 60000 --warm-up 50s --duration 15s

| | fcb8111c | 40ace650 |
| --- | --- | --- |
| p99, ms | 242, 151, 297 | 65, 298, 173 |
| Told to try again, of 900,000 | 392, 0, 4,690 | 0, 2,692, 0 |
| CPU for each announce, µs | 140, 140, 137 | 124, 134, 125 |
| Memory, MiB | 2,007, 1,900, 2,195 | 1,975, 2,159, 2,072 |

No cost shows. The host was more contended in the release's runs, so the lower CPU is no gain that we can claim.

## With the series

`BenchmarkAnnounce/leader` ran a million announces at 067a0985 and at fcb8111c, in turn, on a quiet machine. It took 14.8, 11.8 and 11.6 µs against 12.9, 11.3 and 10.6, which is 4 to 15% more in each pair. A peer takes 241 bytes against 207.

At 5213ca09 the same took 11.2, 12.8 and 11.8 µs against 10.7, 11.2 and 9.9, which is 4 to 19% more, and a peer 244 bytes.

At 1e05772e it took 13.7, 14.6 and 14.0 µs against 13.3, 10.5 and 11.2, which is 3 to 38% more and 25% between the medians. A peer takes 243 bytes. The rise since 5213ca09 was not traced.
