# J9: Honest free downloaders are not asked again

**Found by** the tester of credit.

**How it showed.** A member downloaded again after seeding, fetched episodes in turn, or had its witness revoked. Nobody called, and 5 to 32 GiB of its seeder's stayed held.

**Cause.** The shard asked while its own count of pieces was zero, and the scorer paid by other sums.

**Fix.** Both read [the record of proofs](../proof-records.md). The planner asks while a piece could prove more. Up to eight partial proofs add up, as far as `left` has fallen.

**Cost.** A cheat that holds a sixteenth of a torrent, and adds it again eight times, proves all of it. It sends what the honest member sends.

**Tests.** `TestAMemberIsAskedForAsLongAsItsBytesAreUnproved` has the three histories. The scenarios are `episodes` and `witness-revoked`.
