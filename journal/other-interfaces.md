# The cost of the staff's and the site's interfaces

Only announces had been timed at size. These figures are from one node on four shared cores of a busy machine, so they show how costs grow and little more.
The two sites came from `bench --largest-site 0.002` and `0.02`, after 80 s of 5 s windows. That is a short history, and no aged cluster was timed. Pages are medians of three.

| | 50,000 peers | 500,000 peers | one member with 200,000 |
| --- | --- | --- | --- |
| A member's totals, verdicts, announces or evidence | 1 to 2 ms | 1 to 2 ms | 1 to 2 ms |
| The whole feed | 2,457 members in 64 ms | 36,980 in 349 ms | |
| A page of a member's peers | 19 ms | 14 ms, at most 19 | 17 ms, at most 37 |
| Console: cases, witnesses, cluster | 7 to 8 ms | 12 to 13 ms | 10 to 11 ms |
| Console: a member | 5 ms | 7 ms | 5 ms |
| Console: search by range | 12 ms | 33 ms | 123 ms |
| Console: a member's peers | 26 ms | 37 ms | 1,164 ms |
| `replay --all` | 1,673 windows in 0.17 s | 15,705 in 0.20 s | |

With a higher rate and a busier machine, `replay --all` took 0.26 s for 2,706 windows and 1.9 s for 23,156. `backtest` took 1.9 s for 60,233 lines and 16.1 s for 721,498.

The console reads all of a member's peers so that a thief's one address comes first. Paging by info hash would be quick but would bury that peer, so the page stays slow.

## 100,000 suspects

One node had 100,000 members that claimed upload which nobody downloaded. Both builds ran at once on the same cores, once.

| change | measure | before | after |
| --- | --- | --- | --- |
| The round of automatic actions asks only for members that are convicted, banned or referred | Its allocations in 15 s | 816 MB | 5 MB |
| The metrics count cases without describing any | Three scrapes | 761, 728, 444 ms | 368, 352, 309 ms |
| A list describes only the cases on its page | Three lists | 514, 1,051, 772 ms | 1,042, 238, 645 ms |

The last gain is within the noise. The node's peak did not fall: it was 1,413 MiB before and 1,524 after. I had guessed that the round caused it, but the largest source of garbage is
the scorer's state of swarms with held bytes, which is decoded and encoded for each window. A list still groups all suspects into rings, so it grows with their number.

## Trials and exports in pages

A trial of a policy and the export of verdicts read all history. One long reply would meet the server's limit of five minutes, and could not move to another node.
So both come in pages. A member's id names its shard, which lets the last line serve as the cursor. The commands use these routes, so the work is written once. The price is that a node does it, and not the operator's machine.
