# The switch to the counter that proves

## Problem

Every running client has a record of the old counter, and most hold one of its tracker ids. No byte may count twice across the switch, and few may be lost.

| option | verdict |
| --- | --- |
| The old counter goes on for each peer until a new id comes back | The prototype's way. It lost 1.6% of the upload in its replays, and it keeps the old counter's totals that are too high, for good in the case of a deaf client. |
| Convert a record at its next announce | Every reader of a record would need both formats. |
| **Convert all records at the switch, to one fact and a paid total** | Chosen. The cold log's records are converted when they are recalled. Old tracker ids stay valid, on the same scale. |

## What the first version got wrong

`TestGeneratedHistoriesAcrossTheSwitchToLevel4` switches at random places of generated histories, and compares with the truth and with each level alone. In its first run 58 of 36,320 switches counted too much.
The fault simulator and the black-box upgrade found the rest.

| fault | remedy |
| --- | --- |
| The old marks are not always one request's counters. They can be a run behind the ids, the highest of several addresses, a late request's, or a sum over tiers. The next request then looked like a reset. | Such a record leaves only "its bytes came before". |
| Transmission has a record for each peer id, and an earlier one became the heir. | The heir is the one that has come furthest. A record that has been in the cold log counts only from a new receipt. |
| Two tiers that were answered in one millisecond shared a line. | The line of an old id includes its URL. |
| The new counter had seen nothing, so a replay of an old request was new to it. | The old record is kept for one horizon, only to tell such replays. We first left out those without bytes, and one of 700 seeds of the simulator then replayed such a start. |
| A scale that began above every counter made a deaf client's last announce unprovable. | The scale begins at zero wherever the history bounds the sum of the runs. |
| Numbers of `seq` that were missing at the switch never counted. | The old record counts those when they come. |

## Result

These are generated histories, and a loss is measured against the lower of the two levels alone. The command is `go test ./internal/core/torrent -run AcrossTheSwitchToLevel4 -v -switched-histories 100`.

| from level 3 | switches | too high | low | upload lost |
| --- | --- | --- | --- | --- |
| all clients, on four networks, with and without tracker ids | 86,400 | 0 | 1,029 | 0.004% to 0.5%, by network |
| Transmission with fixed tiers | 2,800 | 0 | 0 | 0 |
| Transmission whose URLs are added or edited | 1,600 | 0 | 96 | 0.4% to 0.6% |

These seeds were also used to find the faults. Straight from level 2, which issued no ids, about a third of Transmission's switches lose bytes: 3% to 10% of these short histories, in a run of 40 seeds.
Four requests of the real recordings lost bytes if they were the first at level 4. [That is mended](carrying-records-over.md), and the remedy for `seq` is replaced.

A shard of 170,000 peers converts in 0.15 s, during which it applies nothing else. Upgrades from the release under the black-box load had four low totals before the remedy for `seq`, and none after it.

## The lead: clients that resumed near the switch to level 3 lagged

Level 2 gave no tracker ids, so every request at that switch lacked one. Level 3 gives none to such a request while its counter holds bytes back, as it does for a grace after a resume.
The client thus had nothing to echo, and stayed held back until a later announce cleared the doubt. It was lag and no loss, which is why a final `stopped` made the totals exact.
At level 4 every acknowledgement has an id, and bytes that only the reply can prove bring a redirect. `TestAClientThatResumesJustBeforeTheSwitchToLevel4GetsAnIDAndDoesNotLag` has that history.
We did not trace the one stale peer change of that upgrade. The held-back announces would explain it, since the feed shows a record's marks.
