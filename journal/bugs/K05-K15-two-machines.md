# K5 and K15: two machines under one peer id (open)

**Found by** the generated histories, and shown on real processes by the tester of the core.

**How it shows.** Undisturbed they lose 3% of their bytes. With 35 to 40% of requests delayed, 2 histories of 24,000 count too much.

**Cause.** Two machines that report 50, 60, 100 and 120 in turn send what one client with two addresses sends, so the first loss cannot be avoided without ids.
The excess comes when one client is ruled out, and the backlog of the other reading is released with that reading's own errors.

**What was tried.** Each row has 12,000 histories on each of the two worse networks.

| attempt | too high | bytes lost on the two |
| --- | --- | --- |
| none | 2 | 3.8% and 7.2% |
| Drop the backlog at each overtaken announce | 2, though three of the five known seeds pass | 5.5% and 8.7% |
| Let [the tracker id](../tracker-id.md) raise each machine's line to the sum, and leave only found forks to the counter | 32 | 3.8% and 7.3% |
| Leave the peer to the counter once a line has begun at a second endpoint and it forks (kept) | 1 | 3.8% and 7.2% |

A line for each machine looks like a line for each URL, so their totals cannot be added. Telling them apart by `Host` and endpoint was not tried.

**Tests.** `TestKnownBugTwoMachinesUnderOnePeerIDLoseBytes` and `TestKnownBugTwoMachinesOnABadNetworkCountTooMuch`, which has the five seeds.
