# Work that is overdue

## Problem

On starved machines the black-box tests failed in three ways, none with a wrong figure.

1. Verdicts came up to 69 s late. The finalizer spent 58% of its time on round trips, and gave way to announces for 22%, even when a minute late.
2. With round trips of about a second, the feed was still `delayed` 13 s after an outage, although the batches were small.
3. With five nodes on two cores, totals were 18 s old after a member shard had been down for 48 s. Usage waits behind all spilled findings.

The second cause was found by reading: each small batch waited for the shard's next tick, which is two more round trips.

## Changes

| change | serial round trips before | after |
| --- | --- | --- |
| Once its time is up, the finalizer seals a page while it scores the last, and takes no rests | 5 a page | 3 |
| A delivery that took longer than a period is followed by the next at once | 2, and up to 2 for the tick | 2 |
| No batch is collected while every member shard has one under way, or before finished ones are confirmed | up to 1 wasted | |
| A cut says how long a spilled run is, and the courier fetches each batch while it delivers the last | 3 a batch | 1 |

A batch with free copies takes two more in every case. Where a round trip takes a second, totals can therefore still be over 5 s old. Replies then say so.

## Result

**No gain was shown from end to end.** The old and the new code ran the spill test at the same time, each on two cores that compilers also used. Announces then took seconds, and both failed the same four checks.
Verdicts were up to 79 s late in a run of 177 s before, and 105 s in one of 204 s after. There the limit is processor time, which fewer round trips do not give back.
The machine's load never again matched that of the failures above, so the table rests on counting and on unit tests.

## Not built

- **Reading spilled batches until the archive has no more.** A backup copies the archive after the queue, so a restored archive can hold batches of the lost history.
- **Larger batches.** Reads of a member shard wait while it applies one, and spilled batches are already sealed.
- **Dropping the spacing of batches when late.** It runs from the start of a delivery, and is at most 50 ms on two cores, so a slow round trip hides it.
