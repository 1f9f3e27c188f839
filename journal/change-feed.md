# The change feed sends running totals

## Problem

A site must add each byte of credit to its own tables once. Today's trackers add increments with no batch number, so a lost
acknowledgement pays twice. The feed also has to be right after a restore, and must fit in a node's 1 GB a day beside
verdicts and recorded windows.

The restore is the hard part, and I first misjudged it as a matter of numbering. A restored cluster does more than reuse
sequence numbers. Clients' counters are cumulative, so each peer's next announce claims the bytes since the backup *again*,
in other batches and other windows. No cursor, epoch or event id tells a consumer that such an increment is one it has paid.

## Options

Sizes are estimates from row counts; only the last option was built.

| | after a restore | disk a day |
| --- | --- | --- |
| A log of increments with a cursor | pays the lost span twice | 10 to 20 million rows of about 55 B: 0.5 to 1.1 GB |
| The same, each row also carrying the running total | right | more |
| Totals in order of each member's latest change, and a log only for what concerns one torrent | right | totals none; 4 million seeding rows of about 35 B, 0.14 GB |

## Choice

The third. A consumer pays the rise above the highest total that it has seen, so a repeated page, a lost cursor and a restore
are all the same harmless case. The stream of totals is an index in memory that is rebuilt on restore, and never expires.
Seeding rows carry the member's running total for the same rule. Sent with every announce they would have been 95 million rows
a day, so a peer's time is gathered for 24 intervals, and for 48 [with compact history](disk-a-day.md).

Positions follow logged time, so a restored cluster's changes come after old cursors. That alone left a hole: a standing that
the restore undid would not be sent until the member next changed. So the cursor also names its cluster, and a foreign one
has every member sent again. `TestARestoreRepeatsNothing` restores with other batching and a clock that is behind.

## What it costs

The site sees no download or credit per torrent; verdicts have the latter. Bytes that a restore lost for good were paid, and
are made up from the member's next credit. A cluster used for a trial cannot become the real one, because its totals include
what the old tracker paid.

## Check

Under 4,000 announces a second with 10 s windows, each node was killed in turn, then two, then all three, while a consumer
read from random nodes. No total in the feed or in a member read went backwards, and in the end the feed equalled the reads
for all 2,000 members sampled. That was one run with a throwaway script, and it included no restore.
