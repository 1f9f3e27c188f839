# What a member may learn of its held bytes

## The problem

Most held bytes belong to honest members, and only staff could see why they were held, so each case cost a ticket. Staff's view cannot be shown as it is. It names witnesses and other members, and its timing gives audits away: a window with a pending audit gets its verdict later than the others. A cheat that saw verdicts arrive would learn which swarms are watched.

The test is two histories that differ only in a pending audit. Their statements must be equal at every moment, in the order of rows, the sizes and the times.

## Options

None but the last was built, so only that has figures.

| option | result |
| --- | --- |
| Staff's list, less the names | The row of an audited window comes late, which fails the test. |
| Working it out from the member's history at each request | It reads the archive for as long as the member has been there, and a member can ask at will. |
| A second table by member and torrent, which lags | It doubles the holds' memory, and every step of the ledger must keep both. |
| **The present holds, with the recent changes taken back** | Chosen. The ledger keeps each window's changes until that window is past its deadline. A statement shows the last window that is final however its audits went, with half a window to spare for judging it. |

The price is that a statement is about two hours behind. Staff's payments are delayed in the same way, since one that showed at once would reveal how much had been judged by then. Only `credit_stopped` shows at once, which the site's feed tells anyway.

Three smaller leaks were closed too. A witness takes little, so claims under 2 MiB are left out and amounts are rounded down to whole MiB. Reasons that only a witness can give share a code with reasons that need none. Rows are ordered by what they show, and never by when they came.

The twins run twice: on the ledger alone with seeded histories, and through the API with a real pending audit.

## The link

It is a member's id and an expiry, signed with a key that is derived from the operator's token. So it needs no stored state and any node can check it. A table of tickets would have allowed ending one link, at the cost of a write to the log for each click.

## What it costs

Three nodes shared three cores of a shared machine, with 400,000 members. Each figure is one request.

| member | API | command | linked page |
| --- | --- | --- | --- |
| One held torrent | 1 ms | not timed | not timed |
| 200,000 held torrents | 193 ms | 238 ms | 182 ms |

## What is left

A site that shows a member's total of held bytes from the feed, as it changes, lets the member see that a verdict is late. The manual says so.
