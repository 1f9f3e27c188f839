# Open bugs without an attempt, and leads that nobody has followed

## No attempt

[The states](states.md) mark these as "not reached". They also name the few open bugs that have no test, and so are not among the README's known issues.
The others have their attempt or proof in `bugs/`, or in [the last attempts at counting](last-counting-attempts.md).

## Leads

Each is from reading, or was seen once.

- A slow leecher with pieces of 16 MiB sent an audit no piece at an interval of 10 s.
- Two small fakers at shared endpoints kept 5 and 9% with invitations, and nothing before.
- A node stores one id for each address, so an old snapshot of the roster might overwrite an address that another node has taken over.
- On starved cores, nodes that shared one clock logged that they were up to 60 s ahead. The machine's own clock had stepped at about that time.
- The memory for a backup's second copy of the directory was not measured at 400,000 members.
- The fourth tester of the record had failed runs that were not traced: a stale row in the peer changes, and 62 wrong totals in one upgrade. Its scripts are lost, and later testers saw neither.
  Its 800 low totals of 12,000 at the default interval were probably the lag of deaf clients that are held back: a later run had 1,109, all of that kind, where 79328b7 had 2,179.
- On starved cores, one read of `claimed` in 5,952 was over 5 s late, 22 s after all nodes had restarted. [The known lag](bugs/ready-before-the-totals.md) ended within 4 s of readiness.
- A crashed Transmission's row that is still active at a move may be taken for the base of a later launch that has moved back to its endpoint. That was mended only for inactive rows.
- Two cheats whose ports kept opening and shutting were not convicted after 26 and 32 trials with an excess, under the first form of the fix for a shut port.
