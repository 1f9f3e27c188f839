# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt have a file in `bugs/`. This page has the rest, as of feature level 3's first landing.

## No new attempt

- K3 to K5, K6 without `seq`, and K12 to K17. The trial of `tracker id` is still to do. So are the recordings of real clients as a test, and K73's allowances.
- K64's forgotten key, and the rest of K69.

## Leads

Each is from reading, or was seen once.

- A snatch with no bytes that a restore loses may be written twice.
- A cheat that ends each trial before its request could be referred to staff: see [the decoy](bugs/decoy-that-claims-a-byte.md).
- A witness program from before tours is given them, and is not listed as `outdated`, since both report feature level 2. In one storm of 250 such witnesses got the members that stayed 97.5%, against 100%.
