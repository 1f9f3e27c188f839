# A trial beside the old tracker, and its report

## The problem

A walk through the manual as a new sysop found that a trial gave no answer. The mirror knew only the torrents of one import, and rings work on new torrents. A backtest ended in 20,000 rows.

## Watching

`bridge --watch` reuses the reconciler's plan, and leaves out everything that writes: the lease, the notes of calls and the approvals. Nobody reads a trial's replies, so a wrong removal harms nobody, and a large one is only passed over.

A pass each minute was the first design, and it fails on paper: a storm can be over by then, and a peer's first announce counts nothing. So the newest 500 rows are read every second. Probing only the next id would be cheaper, but ids have gaps, and UNIT3D approves a torrent later.

| where the site's starting totals lie | why not |
| --- | --- |
| A table in the site's database | The account may only read. |
| A file beside the watcher | One more thing to keep, and the console cannot read it. |
| **Opening balances in the cluster** | Built. The first start is a move without writes, so it also imports the peers, and both sides count on from the same counters. |

The comparison is made by the watcher, which has both sides, and only its summary goes to a node's memory. Sending every member's totals would be about 10 MB a minute for 400,000 members. A replicated copy would need a rule of a new level for something that the next pass replaces.
The price is that the plots of totals begin anew with the watcher, and the share of announces with each node. The sums do not.

## What each stage would hold

| option | result |
| --- | --- |
| The policy's dry run, once for each stage | It lists only changed members, and its `held` includes bytes that are pending. A backtest would need three runs of the scorer, and could not read a pipe. |
| Judge every step again without the recorded holds, as the dry run does | On a recorded ring, `hold` was 1 byte off in 101 GB. In a simulated day it withheld more than `convict`, 73.77% against 73.73%, which cannot be. |
| **Keep the recorded holds until a member's outcome first differs** | Built. It is exact on that ring from a run under `convict`, and within 0.1% from one under `observe`. |

A wrong guess: a first test simulated one community under `observe` and one under `hold`, and expected the first's report to be within 10% of the second's ledger. It said 126 GB against 192 GB. The simulator draws another community once audits differ, so the two were not comparable, and the causes were not told apart. The test now uses one trace.
One limit stands either way: held bytes draw audits, and the report cannot know what those would have found.

The figure that decides is what members in good standing would lose, since cheats make up most of the sum. That column was added after a look at the first screenshot.

A long history takes more than a request may. So a node makes one report at a time in the background lane, and the page reloads.

The report costs a backtest 8% and 25% more CPU in two alternating runs on a shared machine (12.0 s against 13.0 s and 15.0 s, for 288,000 announces of 2,000 members), and about 6% more memory. `--json` without `--page` skips it.
