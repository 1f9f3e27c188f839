# Open bugs without an attempt, and leads that nobody has followed

The README's known issues lists every open bug with its test. Those with an attempt or a proof have a file in `bugs/`, or a row in [the last attempts at counting](last-counting-attempts.md). This page has the rest.

## Leads

Each is from reading, or was seen once.

