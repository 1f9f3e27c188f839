# What a record carries over

The switch to level 4, an import and the quota each end one record and begin another. The new one got the counters and little else, and the known bugs at those edges
were all things that the old one had known. The checker's upgrade run failed 4 of 60 checks, and the black-box upgrade from levels 1 and 2 passed only with some clients idle.

## The switch

One option was to let the old counter go on for each client until it echoes a new id. It was not built: deaf clients would never leave it, and its guesses count too much.
So the old record is only asked questions, and counts nothing. That also ends its use for missing `seq` numbers.

| What carries over | What it gained by itself |
| --- | --- |
| The notes of the peer ids that took turns with a record past the quota, with an index of their keys | New clients are no longer doubted. The checker's run passes all 60 checks. |
| Whether a request follows the inherited counters: it repeats them, goes on under that run's key, or is an unknown make's start under a key that was never used | Keyed runs lose nothing, in 6,250 modelled switches from levels 1 to 3. The black-box test passes unchanged. |
| The same for those former peers | 12 live clients lost 8.8 MB at the switch without it, and none with it. |
| The announces that wait behind missing numbers, as they are | The same exact totals, without the old counter. |
| That aria2's last request had an id | Two recordings are exact, which lost 163,840 and 32,768 bytes. |
| Transmission's last `downloaded`, which bounds a dip | Two recordings are exact, which lost 278,528 bytes of download each. |

The model of keyed runs found a total that was too high. A record from level 1 passed for the sum of all its runs if its last announce had the highest volume.
An earlier run can still have downloaded more, and its replay then counted 2.5 MB twice. Each counter must now cover that volume by itself.

Two guesses about the former peers' loss were wrong. Giving a recalled record its client's address won back two thirds for echoing clients and nothing for deaf ones.
Beginning again after a replay changed nothing in that test, and stays because a replay's address must not become the record's.
Adding the last holder's notes first counted 0.7% too much, since a history cannot encode a note as its last entry.

Some switches still count less than both levels alone. From level 3 those are 0.1% of generated histories with ids, 2% without, and 7% of Transmission's whose URLs change.
From level 2 they are a third of Transmission's, since that level read all tiers as one. Trusting its counters would count too much for a tier that missed a pause.

## The quota

| Change | Result |
| --- | --- |
| 65,536 sorted tags of 64 bits, in place of 4,096 of 32 | 6,000 and 40,000 restarts are exact, where the test allowed deaf clients a loss of 40%. The bound of 512 KiB is that of the release's four histories. |
| The newest 32 KiB of records that had not stopped are kept whole | 100 live clients on one torrent lost 16%, and now lose nothing. |
| A base without a counter bounds a dip by half | A forgotten leecher's download was not charged after its return, and now is. |

Level 4 still differs from level 3 in three ways. It refuses a live client past a spent quota, and the replay of a forgotten client with `seq`. A client with a new peer id for each announce counts nothing.

## Imports

A request from another address and without an id may be a second machine, a replay of what only the old tracker heard, or the client after a move.
Making it a new base was considered, but a replayed `started` would then open a run. It is now left out, and gets no id, until the client's own address has been silent for two intervals.
The second machine counts 0 of its 8,000 bytes, and 120 histories with a scanner are exact. A client that has moved catches up later. We first let it lose its last rise if it ended before that,
but the release's own test forbids that, so the highest such request now waits in the record and a sweep counts it.
A second machine or a scanner that outlasts the client by two intervals still counted, until [level 5](bugs/R16-imported-peer-heard-only-elsewhere.md).

## Backtests

A backtest holds back two graces of lines, and puts a leecher's overtaken first `started` in its place. That was the only loss in the simulated communities, 595 MB of one member.
A seeder's has a twin, which is a resume whose `stopped` is lost. A backtest also gives a second machine its own peer id, which counts 3,500 MB of 3,500 in place of 3,250.

A tester's 650 clients, run again, were low in 30. In 22 of them an unknown make outgrows its first run before it is seen to reset, and a cluster counts those as low.
So they are the counter's, and reading ahead by a grace does not reach them.

## The benchmark's clients

They now echo, and pause. With a pause at every fifth announce, all totals were exact on the release's nodes and on level 4's. None of 40,000 announces was redirected.
Deaf clients do not pause there, and 20 s are less than a patience. So the cost of redirects is the one that [the comparison of both counters](counting-by-proof.md) measures.
