# How the ledger stores members and verdicts

## Problem

A node holds 400,000 members within 1 GiB that 2 million peers mostly fill, and a snapshot stops a shard while it is copied.
Verdicts are kept for good, a few million a day, and each must be recomputable from its finding and the member's previous state.

## Accounts in memory

One shard of a million members with three verdicts each (`go test ./internal/core/ledger -bench Shard`; the first row was a
throwaway variant). The 32-core EPYC was busy with other work, so the times are rough.

| | heap a member | snapshot |
| --- | --- | --- |
| A map of structs, encoded in order at each snapshot | 678 B | 0.85 to 1.25 s |
| Encoded rows, each in a buffer that is reused | 292 B | 61 ms |
| Encoded rows as exact strings (chosen) | 210 B | 148 ms |

The struct is 592 B and mostly zeros; encoded, a row is 96 B. Decoding on each use is cheap enough: a claim and its verdict
together take 4 to 7 µs. I expected reusing buffers to save memory. It cost 80 B a member, because `append` doubles a buffer
whenever a counter gains a byte. The last two snapshot times are single runs under different load, of what is nearly the same copy.

What scans select by (standing, doubted bytes, feed position) sits beside the encoding, so ranking suspects decodes only the winners.

## History on disk

Each step holds its finding and outcome. The question was how often it should also hold the whole previous record. Measured on
the 57,752 verdicts of `simulate ordinary --audits`, seed 1, sorted by member and compressed with zstd in 32 KiB blocks like the
archive's. The 22% more steps that carry only evidence or releases are included.

| previous record stored | raw, a verdict | compressed |
| --- | --- | --- |
| every step | 291 B | 97 B |
| every 8th | 191 B | 77 B |
| every 32nd (the first release) | 180 B | 72 B |
| only the first | 177 B | 70 B |

I had guessed that the record would double the size. It adds a third, since one member's records compress well against each
other. The checkpoints stay because a quarter of something kept for good is worth a dozen lines, and because replay then checks
the chain too: each step has a CRC of the state after it, so a state that changed outside the history shows. With none after
the first, replaying a recent verdict would mean replaying the member's whole life.

I put that at 220 MB a day, from a guess of 3 million verdicts. The same simulation has 11 million steps a day at Lanternhold's size,
and the archive's files took 770 MB. [Disk a day](disk-a-day.md) has what replaced this format.

The verdict is stored although replay could derive it, since a final verdict must not change when the scorer does.

## What the tests found

The tests run two replicas, one of which gets every command twice and is restored from a snapshot each time. They found two
commands whose repeat changed state: housekeeping did a second share of work, and a list with two opening balances for one
member moved the feed again. Housekeeping is now numbered, and such a list is refused.
