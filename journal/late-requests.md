# Rules for late requests and second addresses

This follows [placing by heads](placing-transmission.md). Old and new rules were compared on the same histories. The rules that are marked as kept are in the product, and so are the last three for other clients.
They belong to feature level 3 alone. A record of Transmission grows by a few bytes, and by about 25 for each of up to four runs that ended within a grace of its last announce.

## With real clients

Each ran against three nodes behind a proxy that failed or held the requests. The figures are MiB.

| client and fault | moved | before | after |
| --- | --- | --- | --- |
| Transmission 3.00 with two tiers, of which one's first `started` is held until 12 s after the other's `stopped` | 4 | 8 | 4 |
| libtorrent 2.0.8 with two addresses, whose `stopped` fails | 10 | 8 | 10 |
| The same, whose second `started` fails once | 10 | 10 | 10 |
| aria2 1.36 that resumes at a new address, and whose `started` fails once | 9 | 7 | 9 |

The other rules have only scripted requests and models behind them. There is no Transmission 4 in Debian 12.

## The comparison

A further model of Transmission, which is not in the repository, had the client's queue and time-outs, up to three tiers, changes of the URLs, rechecks that find damage and unfinished pieces.
Each history had up to two faults near a user's action: a URL down, a node frozen, a reply lost or a request slow. In a fifth of them all runs moved the same bytes.
With one fault, **1.2% of its 114,247 histories count too high and 1.6% too low**. The suite's generator has no frozen node, and so shows few of those. Most of the high ones have a second tier that is first heard after a pause.

## Transmission

Each rule was measured alone. Unless a row says otherwise it had 70,000 histories, of which 40,000 are that model's.

| rule | high to exact | exact to wrong | outcome |
| --- | --- | --- | --- |
| Version 3: a start under the peer id of an ended run has that run's base, if the URLs have not changed | 130 | 0 | Kept. Without the last condition it had 143 and 2. |
| Version 3: a `stopped` under such an id follows no later run | 8 | 0 | Kept, for a URL that its backup has replaced. |
| A leecher's `left` refutes a place, where it adds up as that of a tier that has missed all pauses | 27 | 0 | Kept. |
| A `stopped` that follows a new URL's start within 2 s, with just the bytes that are counted, is that run's | 70 | 0, but 5 of 200,000 on new seeds | Kept for leechers. Each of the five has two equal runs. |
| A `stopped` that lies between its own head and its backup's `stopped` has timed out | 38 of 105,000 | 124 | Kept only where no start has followed, and it has half of the retry's bytes. |
| A periodic announce, a grace after its line's unanswered `stopped`, is of the next run | 1 low to exact, of 105,000 | 0 | Kept. It mends seed 4105. |
| While the ids are unbroken, lower counters at a new URL are all new | 12 low to exact | 0 | Dropped, since it has a twin that would count high. |

The kept rules together had 524,468 histories, with the recordings, the switch of level and restores. They were tuned on those, so it is no blind test.
1,022 went from high to exact, 41 from high to low, 5 from low to exact and none to high. One went from exact to low, where an excess had made up for a loss at a restore that took no time.

## Other clients

| rule | result |
| --- | --- |
| Once libtorrent has sent one announce from two addresses, follow its ids as for one address | 30 low to exact and 5 exact to low, of 24,000 |
| Do so only at a start | 14 and 5 |
| Let the counter go on, and let a line that has reached the mark raise it too | About 135 low to exact and 1 exact to low, of 44,000. Each further guard mended one seed and broke another. A late request's reply takes the client back to an older id. |
| An aria2's start without an id is no second machine | It mends its test. It counted two machines too high, and was [narrowed](bugs/aria2-at-a-new-address-loses-bytes.md). |
| rTorrent's zeros at a new URL are a start | It mends its test, and made no history wrong. |

## Proofs

In each pair the requests are the same, and the totals are not.

| test | one history | the other |
| --- | --- | --- |
| `ATiersStartThatOutlastsTheRunCountsItTwice`, for a seeding version 4 | A second tier's start waits through a run of 100 bytes. | The resume goes to a backup URL and waits through a second run of 100. |
| `AStoppedThatOutlastsAFailoverCountsTwice`, for the same | A `stopped` with 100 bytes arrives after its retry and the resume. | The second run moves 100, and ends back at the first URL. |
| `AnEditedURLWhoseStartFailsLosesBytes`, and the short run of `ABackupURLWithAnOldTrackerIDLosesBytes` | The new URL's 40 bytes came after all that the first has reported. | Its tier was added earlier, while a reply to the first was under way, and has been down since. |
| `AShortRunAfterARemovedTierLosesBytesAtABackupURL` | A tier is removed, and the other's backup ends a run of 50 bytes. | The URLs change otherwise, and that tier's `stopped` reaches its backup with 50 of both runs. |
| `ABackupURLThatMayBeASecondTierLosesBytes`, seed 1160 up to its wrong total | The first URL takes the last run's `stopped`, with 6,800,600,166 bytes. | It is a tier that was down for two pauses, and those include the 535,185,333 of the run before. |

The third rests on a trial with Transmission 3.00. A URL that is added loses the others' ids, but not the id of a reply that is under way. So an unbroken line of ids does not show that no tier was added.

`AURLThatIsAddedAmidFailuresCountsTooMuch` has its twin in its test. A one-sided rule on `left` mended its seed 1153 and nothing else in 105,000 histories, and would lose bytes where a recheck finds damage at a failover.
[Further attempts](last-counting-attempts.md) followed.
