# Waiting for a torrent shard that is late

At feature level 5 a window was judged without a shard after 5 or 30 s. An outage also puts that shard's windows off, and those were not waited for at all, so even a short one changed the order. That moved the allowance, let a backlog escape the limit on summed speed, and changed the priors that the late shard read ([R55](bugs/R55-the-claims-of-a-shard-that-was-down.md)).

## The designs

All were built. Twelve newcomers seed three torrents in each of four windows of 10 minutes, at five multipliers, and one leecher in twelve crashes. One of three shards goes down just before the first window is due. Twenty seeds give 240 members, who are awarded 1,671,142 MiB. Each cell has the MiB by which awards differ from a run without the fault, and then the verdicts that differ.

| design | down for 1 or 9 minutes | down for 50 minutes | the others' verdicts that are over a window late, in 50 minutes |
| --- | --- | --- | --- |
| Level 5 | 1,043 and 9 | 1,696 and 39 | none |
| Only members with an excused claim wait | 141 and 6 | 502 and 21 | 29% |
| All findings wait for good | 0 and 0 | 1,614 and 42 | all |
| The same, and no window is sealed before the last is judged ([patch](patches/wait-for-every-shard.patch), with the measurement) | 0 and 0 | 0 and 0 | all |
| All wait for a window less 30 s, and then only those members (chosen) | 0 and 0 | 502 and 21 | 29% |

The fourth is exact at any length. But one window that cannot be scored, or one shard that has lost its majority, would stop all credit on the site, and all other shards' windows would pile up in memory. Most outages are shorter than a window, which is 30 minutes by default. For those the chosen design is as exact, since no later window is sealed meanwhile.

Beyond a window, its 502 MiB all come from priors: with constant priors no award differed. Priors matter most to newcomers, which all of these are. That rest is `TestKnownBugAShardThatIsDownForLongerThanAWindowMovesPriors`.

A member also waits once its claims of a window pass a sixteenth of the limit on speed, so a backlog is summed with all but that much. Findings that are put off are judged after a horizon in any case, or when the inbox is full.

## Wrong guesses

- We expected waiting alone to be exact. For a long outage it was no better than level 5, because the other shards went on sealing with priors that nothing moved.
- We took a window's inputs to be the same whenever it is sealed. But its silent leechers were those still listed at the seal, and the listing outlasts the due time by only a tenth of an interval. A seal that was nine minutes late cost one member 463 of 7,662 MiB, and holding all seals back cost 36,684 MiB in all. A late seal now takes the leechers that were listed when the window was ready. Its first form took a partial seed that had lapsed for one, which a scenario showed, so a lapse now notes the role.

## Costs

While a shard is down or behind, every verdict waits, for up to a window. After an outage of all shards, verdicts wait for the one that was away longest.
