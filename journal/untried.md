# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt have a file in `bugs/`. This page has the rest, as of feature level 3's first landing.

## No new attempt

- K3 to K5, K6 without `seq`, and K12 to K17. The trial of `tracker id` is still to do. So are the recordings of real clients as a test, and K73's allowances.
- K64's forgotten key, and the rest of K69.

## Leads

Each is from reading, or was seen once.

- A snatch with no bytes that a restore loses may be written twice.
