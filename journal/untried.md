# Leads that nobody has followed

## Leads

Each is from reading, or was seen once.

- A slow leecher with pieces of 16 MiB sent an audit no piece at an interval of 10 s.
- Two small fakers at shared endpoints kept 5 and 9% with invitations, and nothing before.
- A node stores one id for each address, so an old snapshot of the roster might overwrite an address that another node has taken over.
- On starved cores, nodes that shared one clock logged that they were up to 60 s ahead. The machine's own clock had stepped at about that time.
- The memory for a backup's second copy of the directory was not measured at 400,000 members.
- A crashed Transmission's row that is still active at a move may be taken for the base of a later launch that has moved back to its endpoint. That was mended only for inactive rows.
- Two cheats whose ports kept opening and shutting were not convicted after 26 and 32 trials with an excess, under the first form of the fix for a shut port.
- The higher bar beside a large gap, which [gained in two trials](attempts-at-the-scorer.md).
- A storm of 6,000 had a median download 32% longer than with plain lists, on fcb8111c too, where an earlier seed gave 6%.
