# The speed of a backtest

## Problem

The aim is 500,000 lines a second on 4 cores. With a placeholder scorer the first version did 685,000, which suggested that
there was nothing to do. With the real one it did about 280,000 on `simulate ring --members 10000 --duration 12h`
(1.4 million lines, compressed).

## What was tried

| change | effect | kept |
| --- | --- | --- |
| Queue announces and ticks for each shard, and apply them on that shard's core. The reading goroutine had applied them all, and was busy for 4.2 s of 5.8. Run the pipeline every thirtieth of a window, not at every tick. | 278,000 (245,000 to 286,000) to 375,000 (352,000 to 407,000), three alternating runs each on a quiet machine | yes |
| Read 64 blocks ahead, not 4, so that decompression goes on while windows are scored; take growing steps after the last line | 3% to 12% less time in three pairs on a busy machine, with the same output | yes |
| A one-byte fast path in the varint decoder | Faster in three pairs and slower in the fourth | no |
| Feed the next lines while the last round runs (commit 4ffca3f) | 411,000 (338,000 to 430,000) before and 406,000 (346,000 to 413,000) after, five alternating runs each on a quiet machine, uncompressed, with the same output | no |

Two guesses were wrong. We had blamed part of the miss on a busy machine, but a quiet one gives the same. And a profile on that busy
machine showed only 2.5 of 4 cores at work, which suggested the last row. On the quiet one 3.3 were at work already.

## Why it stops there

What is left is about 8 µs of CPU a line, and flat: scoring and sealing 30%, applying announces 17%, JSON 15%, the ledger 13%.
No function has 5% to itself. At that cost four perfectly used cores would only just reach the aim.

A good part is encoding: priors, carries and findings cross the `machine.Caller` as bytes, and the ledger keeps accounts
encoded to fit 400,000 of them in a node's memory. Passing structs would reach the aim, but the backtest would stop being the
server's own code path. We left it there. The last evaluation measured 512,000 (478,000 to 540,000), but on another machine, from memory,
and after the server's encoding had been tuned, so we do not know which of the three made the difference.

The layout is fixed at four torrent shards and four member shards, and shards run side by side only in phases where none
writes what another reads. So the result does not depend on the number of cores.
