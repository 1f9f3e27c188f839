# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`. This page has the rest.

## No attempt

- Several losses that the recordings of real clients show with the `tracker id` stripped. They are `TestKnownBugStockClientsWithoutTheirTrackerIDsLoseRuns`.

## Leads

Each is from reading, or was seen once.

- On a route that became 2.1 s longer during a threefold surge, 269 and 832 announces were answered after 10 s, with no SYN dropped. The release had none, in one run.
- Over HTTPS a full link recovered after 24 s or more, on too few cores.
