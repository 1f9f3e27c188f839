# Attempts and twins for the counter's open bugs

Each open bug of counting that had neither an attempt nor a proof of its own case got one. Tests are named without `TestKnownBug`.
A rule was measured alone, on the same histories with and without it. Counting too high weighs more than counting too low. None of these rules is in the product, and none was committed.

## Attempts that failed

| test | rule | what it mended | what it broke |
| --- | --- | --- | --- |
| `ABackupURLThatMayBeASecondTierLosesBytes` | Take a URL that began with a lone start for a backup, as level 2 in effect did. | The scripted case and seed 1160. Of 40,000 histories of tiers, 5 low became exact. | 58 became high. |
| the same, and `FailoversUnderOneNameCanLoseARun` | A periodic announce with an id from before the last pause counts from that pause. | Seeds 423 and 610004610. Of those 40,000, 65 low became exact. | 17 became high. |
| | The same, unless a second tier is known. | Of 106,000, 28 low became exact. | 3 became high. |
| | The same, and only for URLs with different names. | Neither seed. Of 100,000 on new seeds, 3 low became exact. | 3 became high. |
| `FailoversUnderOneNameCanLoseARun` | A `stopped` with such an id counts from the pause, if its line falls short of that. | The other two seeds. Of 106,000, 25 low became exact. | 2 low became high. |
| `AnAnnounceThatALaterRunOvertakesCanCountTooMuch`, `CrossedRunsWithTrackerIDsCanCountTooMuch` | Within a grace of a rise, a `stopped` whose id has come back before adds only what it has above that id. | Three of their 13 cases, which became low. | Of 72,000 disturbed histories 12 exact became low, and no high one was mended. |
| | Do so only if its key is not that of the last announce. | One case. | 6 became low. |
| | Take a client to renew its id once an id of a later start has come back. | Seed 610079309, which has no stock client's peer id. | Nothing in those histories. But a client that keeps the first id of each run sends the same, and the histories had none. |
| `AReplayFromAnOldAddressLetsAStragglerCountTwice`, `ReplaysCanCostAClientWithSeveralAddressesBytes` | Once ids have come back, a repeated start from elsewhere is no second machine. | All their seeds. | Of 8,000 undisturbed pairs of machines 163 became high, and 9 of 24,000 other histories. |
| `AReplayFromAnOldAddressLetsAStragglerCountTwice` | For a grace after the fork, an announce with an older id adds nothing. | Its seed, which became low by more than it had been high. | One of 24,000 became low. |
| `TransmissionsStragglersCanFollowTheWrongHead` | Within a grace of a pause, a `stopped` with an older id stays in its line. | Seed 620072554, which became low. | Of 66,000, 27 exact became low. |
| | A start without an id under another peer id gets none while the mark is rising. | Seed 620065446 and two of those 66,000, which became low. | No total changed its class in 193,884 on new seeds. It was left out, since it needs the client to read a reply that comes after later ones of the same tier, and Transmission has one request under way for each. |
| `TransmissionsCrossedRunsCanCountTooMuch` | A repeated start under the only name adds no tier. | Two of its three seeds. | With no fault, a URL that is added under that name counts 430 of 330. |
| `ACopiedStartHidesATierThatMissedItsStopped` | A repeated start at a URL that has resumed is no further tier's. | Its case. | One of 66,000 went from exact to high. |
| `StockClientsWithoutTheirTrackerIDsLoseRuns` | A stock client's start after a grace opens a run by itself. | Eight of its 46 replays. | Of 9,000 histories of those clients with replays, 138 became high. |
| | Its `started` with lower counters opens a run at once. | None of the 46. | Nothing. |
| `AHybridThatIsServedByItsSecondHashLosesTheFirstsLastReports` | The deleted hash counts one more report of each peer. | A client that knows only that hash. | One that announces both, half an interval apart, counts 400 of 350. |
| `Aria2WhoseStoppedFailsLosesARunAtANewAddress` | [See its file](bugs/aria2-at-a-new-address-loses-bytes.md). | | |

A further rule gave an id to libtorrent's `started` with bytes at a backup URL, after a first URL had kept it waiting. Of 40,000 scripted histories it made 44 exact ones low. Adding those bytes to the offer made over 200 high.

## Twins

In each row the requests are the same, and the totals are not. The counter takes the lower, unless the higher has no fault.

| test | one history | the other |
| --- | --- | --- |
| `ATierThatStartsAMomentLaterPassesForABackupURL`, up to its wrong total | A second tier starts 0.6 s later. The first one's `stopped` fails, and then carries both runs: 130. | The reply to the start is lost, and the retry goes to a backup URL. The second run ends back at the first: 230. That is `TestTheURLWhoseFirstReplyWasLostTakesALaterRunsStopped`, and here the counter takes the higher. |
| `ABackupURLThatMayBeASecondTierLosesBytes`, as scripted | The tier returns to its first URL for one `stopped`, and to its backup for the next: 280. | The second URL is a tier that was down through the pause: 180. That takes one fault fewer. |
| `RegularReplaysOfAStragglerCountARunTwice` | A straggler is replayed once an interval. | A client resumes, moves those bytes and idles, with no fault. Level 2 [lost them](bugs/F32-idle-peer-taken-for-stale.md). |
| `StockClientsWithoutTheirTrackerIDsLoseRuns`, for a seeder whose `stopped` fails | A start and higher counters are a new run. | The start is a copy. |

## libtorrent with two URLs

A `stopped` that reaches only one of two URLs was suspected of counting twice, and does not. Of 40,000 scripted histories with one or two faults, half of them announcing to both URLs as qBittorrent does, none was too high.
libtorrent 2.0.8 with that setting counted 9 MiB of 9 with either URL failing, through the pause alone or the resume too.

## The last campaign

It had 100,000 histories of up to 150 announces on each network, from seed 910,000,000, on the final counter. **Neither run passed.** It ran once before the last mend too, with the same results.
The habits of tiers and those with stock clients' peer ids, other than Transmission's and WebTorrent's, were not run at this size.

    go test ./internal/core/torrent -run '^TestGeneratedHistories(WithTrackerIDs)?$' -v -timeout 0 -histories 100000 -history-seed 910000000

| network | no echo: low, high, lost | failures | echo: low, high, lost | failures |
| --- | --- | --- | --- | --- |
| perfect | 1,340, 0, 0.18% | 0 | 879, 0, 0.14% | 0 |
| copied and replayed | 1,342, 0, 0.18% | 1 low | 883, 0, 0.14% | 0 |
| also delayed | 9,506, 58, 1.13% | 0 | 10,966, 21, 0.94% | 2 high |
| also lost | 25,743, 62, 2.85% | 1 high | 25,457, 29, 2.30% | 4 high |

That is 8 failures, against 12 in [the campaign before](placing-transmission.md#a-further-campaign), which had other seeds. Level 2 counts none of the 6 with ids too high. None had an attempt of its own.

| seeds, less 910,000,000 | what it is | test |
| --- | --- | --- |
| 50780 | A deaf Transmission's `stopped` counts too little among several runs in one grace. Level 2 is exact. | [Fixed since](bugs/a-copy-behind-an-empty-stopped-adds-a-tier.md). |
| 55512, with and without ids | Two machines under one peer id. It was not read. | `TwoMachinesOnABadNetworkCountTooMuch` |
| 56257 | A `stopped` comes after the next run's. Level 2 is exact. | `AnAnnounceThatALaterRunOvertakesCanCountTooMuch` |
| 2462, 13387, 72381, 72788 | Clients that announce every 20 s. They were not read. | `CrossedRunsWithTrackerIDsCanCountTooMuch` |
