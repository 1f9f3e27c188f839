# A deaf client's plain restarts

This adds to [counting by series](counting-by-series.md), as the rule `PlainRestarts`.

## Problem

Three traces without a fault, written by hand, lost whole runs in a backtest that level 3 had counted: a crash under a fresh key, a key for each
address, and a Transmission whose first `started` came twice. Our generators had shown next to no loss, since their clients nearly
always begin with a `started` and never download again.

So `torrent/plain_histories_test.go` draws histories with no lost or late request. A client pauses, exits, crashes or downloads again, two to four runs in all.
It may have two addresses or URLs, with one key or two. A quarter are first heard in mid-run, a third move round amounts that recur, and a third do not keep the interval.
One `started` in twelve comes twice. A cell is the low histories of 10,000, and the upload lost. The seeds begin at 1,000,000, and no rule was tuned on them. None was too high.

| the client is heard | level 3 | level 5 | level 6 |
| --- | --- | --- | --- |
| in a log | 429, 0.73% | 904, 1.76% | 281, 0.89% |
| and follows redirects | 429, 0.73% | 59, 0.10% | 37, 0.08% |
| and follows none | 429, 0.73% | 931, 1.83% | 316, 1.03% |
| at an interval of a minute | 429, 0.73% | 905, 1.76% | 296, 0.96% |

## Options

**A second counter for undisturbed histories,** with the higher total paid, was reasoned through and not built. It would have needed its own waits, keys and pace,
and the first late request would have ended it. Each remedy is therefore a sign in the series, and most still work after a fault.

Each sign was switched off alone, on 6,000 histories in a log. With all of them on, 145 were low, against 473 at level 5.

| sign | further low histories without it | kept |
| --- | --- | --- |
| A start from zero that lacks the last download again begins another, even if the client reports its disk | 141 | yes |
| A `stopped` that may be a second tier's counts less the earlier runs, and the rest after a wait | 75 | yes |
| An announce under the fresh key of a start that came a grace into the run | 30 | yes |
| A `stopped` with an earlier one's upload but another download is no copy | 26 | yes |
| Two rising announces after a pause count at any pace | 10 | yes |
| A repeat of an earlier run's announce that comes on time moves the timer | 9 | yes |
| The reply to a bare start names the longest interval (at a short interval) | 8 | yes |
| A repeated start begins a run if the next announce is timed from it | 8 | **no** |
| A second address's key is noted although its request looks like a copy | 7 | yes |
| A run under an earlier key is no source of a later key's requests | 7 | yes |
| A second download need not keep the pace | 6 | yes |
| An idle announce bears out a claim at any pace | 4 | yes |
| A gap like the last one keeps the pace | 4 | no: it made one of 4,000 too high |
| A fresh key at the second URL too shows that both are a run's | 3 | yes |
| The old total after a resume is no sign of kept totals | 3 | yes |
| A start that lacks no more, and a punctual fall or rise after a start that is no copy | 1, 1 and 0 | yes, since hand-written traces have them |
| Zeros on time after a start; a `completed` keeps its beats; a start ends a claim; a start after an empty run | 1, 0, 0 and 0 | no |

A `completed` that repeats the first download's moves the timer too. That was added for a trace written by hand, and was not measured alone.

## What failed

- **Believing a timer after a repeated start.** It made no generated history too high, so it was committed. The check under load then counted a run twice within minutes:
  an outage holds up a copy and the next announce alike, so they are often an interval apart. Our generators delay each request by itself. On the rig 1,543 of 20,000 such timings were too high.
- **Ending the run at a `stopped` that may carry,** less what it may hold, as first proposed. If it was a second tier's, the first tier's next announce would begin a further run. So the run ends only once the wait is over.
- **Counting an announce that repeats an earlier run's,** if it comes on time. That made about 15 more of 2,500 exact, but a copy then set the price of later bytes. With a tolerance of a fifth, a replay counted.
- **No late `stopped` from a run before the last but one,** in an undisturbed history. Seven more of 4,000 late histories were too high.
- **Any fall that keeps the client's pace,** where now it must keep the interval. Three more of 20,000 were too high.

## What it costs

On 10,000 new seeds of each faulty network, a cell is the histories that are too high, and the upload lost.

| histories | level 5 | level 6 |
| --- | --- | --- |
| Deaf, with losses | 0, 4.22% | 2, 4.21% |
| Measured clients behind a mirror, with losses | 10, 3.16% | 13, 3.11% |
| Any client behind a mirror, with losses | 19, 3.73% | 19, 3.72% |
| Behind a mirror, late by up to ten intervals | 27, 5.55% | 33, 5.06% |

Three of those rows were read. Of twelve histories that only level 6 counted too high, five were then mended, and the tables were not measured again. Five of the rest come from two late announces in a row.
On 3,000 further seeds of each row, the final counter had 15 too high, four of which level 5 does not have.

## What is left

Level 6 loses in fewer histories than level 3, but more bytes. Nearly all have a twin with one late request or copy:

- A run repeats the very counters of an earlier one, under one peer id and key.
- A client crashes, keeps its peer id and key, and passes its old counters.
- A client keeps no pace, and is heard only once after its resume.

The test excuses those, and a Transmission that has started twice and follows redirects. In the campaign 29 of 40,000 plays were low without any such excuse. Those that were read on other seeds were a second
download after an empty run, and a Transmission that resumes within a patience of a `stopped` that may carry.

Another generator, with copies, outages and losses, played 60,000 histories at both levels. None was too high, and the low ones fell from 8,808 to 7,116. Six were low only at level 6, each with a copied start, and were not traced.
