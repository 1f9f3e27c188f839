# What a window costs from its seal to its verdicts

## The problem

All windows fall due at once, and that burst sets the ceiling. The aim was to halve its CPU with no change of any result or stored byte.
**It was missed.** The usual mix is 8% cheaper, and 13% on the leader. A storm is 19% cheaper, and 35% on the leader.

A profile of 2651a0a9 had 65 s of samples from three nodes, at about 52,000 announces a second from 2 million peers with 15 s windows. This work was 16% of them, or about 14 µs of an announce.

| | s | on |
| --- | --- | --- |
| Judging | 2.4 | every replica |
| Scoring | 2.1 | the leader |
| Sealing | 1.3 | every replica |
| The archive's spills and flushes | 0.9 | every replica |
| The ledger's batches, mostly usage | 0.8 | every replica |
| The ledger's snapshots | 0.8 | every replica |
| Accepting results | 0.7 | every replica |
| Reading priors | 0.6 | the member shard's leader |

Of judging, the rules are 0.2 s. The rest decodes, encodes and packs, and waits for memory.

## A finding's thirteen codings

| where | before | now |
| --- | --- | --- |
| The leader encodes the result for its digest | 1 | 1 |
| It encodes the chunks | 1 | |
| Each torrent replica decodes it, to check it and find its end | 3 | 3 |
| The courier decodes it, for its free copies | 1 | 1 |
| It encodes the batch | 1 | |
| Each member replica decodes it for the inbox | 3 | 3 |
| And again to judge it | 3 | 3 |

All thirteen were 1.1 s of the 65. So they were never the cause that their number suggests.

## The changes

`go test ./internal/core/pipeline -run - -bench FromClaim -benchtime 10x` takes one torrent shard of the generator's mix through its windows, and counts each command three times. It has no witness, snapshot or Pebble.
For the storm, its constants were changed to one swarm of 200,000 leechers among 400,000 members. Every build logged the same checksums of rows and states.

Equal code differed by over 15% from one run to the next. So the builds ran **at once on the same core**, timed by their thread's CPU clock, on each of three cores of a busy EPYC machine. They then repeat within about 2%.
Each row is against the build before it. Sharing a core empties its caches, which may flatter the changes that save misses.

| change | usual mix: all | the leader | storm: the leader |
| --- | --- | --- | --- |
| 1. Chunks and batches keep the bytes that exist | −3, −2, −1% | −5, −5, −3% | |
| 2. `codec.Pool` for states, inputs and priors' records; sections without a Coder of their own | −4, −3, 0% | −8, −7, −6% | |
| 3. `bymember` without indirect calls, and a storm's accounts searched by their keys | −1, 0, +1% | −1, 0, +1% | |
| 4. Empty lists, booleans and long varints in fewer calls | −3, −3, −2% | −4, −2, −2% | |
| 5. A Golomb code in one write | −2, −1, 0% | −2, −1, 0% | with 3 and 4: −18, −18, −17% |
| 6. Radix sorts, and one moment of a timeline for each time | +2%, in one run | 0% | −11, −9, −9% |
| 7. A storm's downloaders searched by their keys | | | −4, −2, +2% |
| 8. A table of ranges over those keys, in place of interpolation | | | −11, −11% |

Change 7 showed nothing by itself, and stays because 8 builds on it. All eight together, on 2651a0a9, in ns for an announce:

| | before | after |
| --- | --- | --- |
| Usual mix, over three nodes | 6,470, 6,538, 7,486 | 5,976, 6,067, 6,787 |
| Its leader's own part | 2,817, 2,826, 3,277 | 2,472, 2,466, 2,706 |
| Its allocations in a window, and MB | 528,000, 171 | 352,000, 134 |
| The storm's leader, as a share of before | 1 | 0.62, 0.66, 0.69 |
| The storm over three nodes, likewise | 1 | 0.79, 0.81, 0.82 |

The gain on the usual mix is about 1 µs of an announce's 85, which no run of a cluster can show.

## What it costs

- What the finalizer's `OnScored` is given lasts only until it returns. A pool clears its lists when it is reset, so a use that comes too late reads zeros, and not plausible values.
- `bymember` reads keys through `unsafe`. It and `radix` are checked against the standard library's search and sort.

## What failed

- **Fetching ahead** a page's findings and a snapshot's accounts, with fewer pauses in a batch: −2, −1 and +3%, and snapshots −6, −2 and 0%. In the cluster's profile those misses are about 0.4 s, but the benchmark's inbox is still in the cache.
  Three clusters side by side on three cores were meant to decide it, and only overloaded each other. [The patch](patches/fetch-findings-ahead.patch) is kept.
- A third fewer allocations gave 3%. We had expected twice that, since `mallocgc` was 9% of the profile.

## Set aside on paper

- **A short way for the honest, fully paid finding.** It could skip only the rules, which are a tenth of judging. Such a finding still changes its record's totals, speed, belief and takers, and is still packed.
- **A length before each finding** would spare six of the decodings, or about 0.4 s. But a finding that cannot be decoded would then be found only when it is judged, on every replica.
- **A cache of encoded priors** on the member shard's leader would hit about half of the time, and save about 0.3 s for 19 MB.

Halving needs other stored bytes or another design. The largest steps would be to judge and to seal on the leader alone, at about 1.6 and 0.9 s, and then to store a scorer state that is not decoded twice for each window.
