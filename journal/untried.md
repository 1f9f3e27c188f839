# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`. This page has the rest.

## No attempt

- Several losses that the recordings of real clients show with the `tracker id` stripped. They are `TestKnownBugStockClientsWithoutTheirTrackerIDsLoseRuns`.
- Cheats that lie only while the tracker is down keep 15% of their fake bytes, against 5.6% at level 2 on the same eight seeds, and none is flagged. It was not traced. It is a case of `TestKnownBugCheatsArePaid`.

## Leads

Each is from reading, or was seen once.

