# L41: A client that restarts while witnesses are away gets a miss

**Found by** the tester of credit, by reading. It was reproduced with the planner, the shards and the scorer together, and not on real processes.

**How it showed.** A member finished a free download, restarted its client, and seeded for 16 intervals while no machine worked. It got a miss, and its seeder nothing.

**Cause.** Only the interval straight after a claim could be a chance to ask.

**Fix.** Any whole interval without an obstacle is one, until the outcome is due. See [the record of proofs](../proof-records.md).

**Cost.** One more look at a member's peers in each seal, while its piece is awaited.

**Test.** `TestAMemberThatRestartsItsClientWhileWitnessesAreAwayIsOnlyUnasked`.
