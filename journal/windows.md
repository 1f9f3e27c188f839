# Windows, stays and the outbox

## Problem

A window's inputs must be the same on every replica, small enough to keep for half a year, and complete or marked as incomplete,
while reports come late, twice, out of order or never. Of the alternatives below only the sizes were measured.

## Decisions

**Merge an impatient peer's claims.** A storm of 18,000 announces a second is 32 million claims a window. Merging until a claim
spans 7/8 of an interval leaves two or three a peer, and leaves an ordinary peer's alone even at the shortest jitter.

**Judge reports by their periods, not their numbers.** Numbers looked enough. But in the recorded swarms one witness rejoins from
another address with its numbers running on, and our own witness starts each stay's numbers at the time. Covered periods work
for all three. Numbers only help to tell whether a report is its stay's first.

The first version let a report that overtook its join open a stay at its own start. A scenario file showed the window then
sealing as complete while the first report was still on its way. Such a stay now counts as having a hole.

**A hole counts for the windows that it can affect.** Read strictly, one lost report would make every later window of that stay
incomplete. A claim reaches back an interval, so a hole counts for that long.

**Served time comes from gaps between stamps.** A separate clock entry would need its own agreement on when an outage began. A
shard ticks at least every few seconds, so a gap of 5 s is an outage, and a change of leader is not.

**The outbox stores no acknowledgements.** The first sketch stored them and added a command to rewind after a restore. Forgetting
that command would lose bytes in silence. Instead each request brings the cursors that the caller has heard, and without one the
shard offers its oldest batch. A new leader and a restored backup then take the same path.

## Size on disk

`ordinary` with audits, 5,000 members, second day, multiplied by 80, zstd in 32 KiB blocks. Each row leaves one part out.

| | MB a day |
| --- | --- |
| all inputs | 806 |
| without the previous window's books | 510 |
| without priors | 547 |
| without claims | 583 |
| without witness evidence | 716 |
| without the claims that the next window repeats | 730 |

The guess had been that claims dominate. The books do, and they could be recomputed by replaying the day's earlier windows. That
was rejected although it misses the aim of 1 GB a day with verdicts: one difference in a replay would then spoil every later
window, and a disputed verdict could no longer be checked from its own record.

## The cost of each step in a storm, at feature level 1

`go test -run '^$' -bench Storm -count 3 ./internal/core/torrent` has 60,000 peers announce to one torrent every 30 s. On 4
threads of a busy shared AMD EPYC host, each step holds the shard for:

| step | ms |
| --- | --- |
| list the due window's members | 0.5 to 1.2 |
| seal | 4 to 17 |
| hand over the inputs | under 0.1 |
| the slowest chunk of findings | 2 to 3 |
| the longest piece of a snapshot | 2.3 to 2.4 |
| the slowest of 8 million announces | 34 to 62 |

The leader encodes and scores the sealed inputs outside the shard. A follower encodes them when the last findings arrive, and falls
behind for about a quarter of a second, which no announce waits for. [The earlier measurements](earlier-measurements.md) have the latency that clients see.
