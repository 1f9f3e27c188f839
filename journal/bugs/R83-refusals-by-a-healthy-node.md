# R83: requests that a healthy node refuses

**Found by** the developers, who documented it.

## Announces in a failover

**How it showed.** At intervals under 15 s, a healthy node refused some of the announces that it had held through an election. The promise that it holds them had been weakened to allow that.

**Cause.** Counting once assumed that announces arrive within a grace, so the shard [refused a late one that might have been overtaken](an-election-outlasts-the-grace.md). Level 5 no longer assumes that, but still refused.

**Fix.** From level 5 the shard takes every held announce, and the promise again holds at any interval.

We compared both rules on a shard, with four kinds of client, with and without `tracker id`s. Patient clients wait for each reply, and repeat a refused announce at once. Hasty ones stop and resume once or twice in one election, which shuffles their requests, and repeat nothing. Half of those take a new peer id for each run.

| histories | rule | with a 503 | too high | too low | below what was acknowledged |
| --- | --- | --- | --- | --- | --- |
| 12,000 patient | refuse | 4,528 | 0 | 171 | 171 |
| | take | 0 | 0 | 171 | 171 |
| 16,000 hasty | refuse | 13,980 | 0 | 10,334 | 6,186 |
| | take | 0 | 0 | 3,683 | 3,683 |

Three real nodes went through three failovers under 150 clients at an interval of 1 s. Before, 8 of 5,669 requests got a 503, and now none of 5,727. At 6 s neither had any. Every client that echoed had an exact total.
Of the 75 others, 51 and 55 were too low, and 56 with no fault. None was when each kept to one node, so that is a matter of counting, which was not traced.

**Tests.** `TestAnOvertakenOverdueAnnounceCountsOnce` and `TestAnAnnounceThatIsHeldForOverAnIntervalCounts` in `internal/core/torrent`. The test of the refusal now runs at level 4.

**Cost.** A hasty client's shuffled runs can still lose bytes, and it is no longer told to try again. For those that echo and keep their peer id, fewer totals are too low, 1,259 of 4,000 against 1,962, but more are below what was acknowledged, where there were 934.

## The other refusals

**No promise is broken.** None of these loses or miscounts anything, and nothing was changed.

| refusal | why it stays |
| --- | --- |
| 503 for a client that has shut its sending side | It [looks like an abandoned write](K64-half-closed-write.md), which must not land. |
| 409 for a repeat under an old key | The manual says so, and the repeat changes nothing. |
| 503 for a member with download slots, beside a silent shard | Its slots cannot be counted, and "try again" is true. |
| A closed cluster while a member shard is away in a move | The move [needs that shard's balances](takeover-closes-during-a-shards-outage.md). |
