# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`. This page has the rest.

## No attempt

- Several losses that the recordings of real clients show with the `tracker id` stripped. They are `TestKnownBugStockClientsWithoutTheirTrackerIDsLoseRuns`.

## Leads

Each is from reading, or was seen once.

