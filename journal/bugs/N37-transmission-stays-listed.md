# N37: Transmission stays listed

**Found by.** The tester of real clients.

**How it showed.** Transmission stayed listed after its `stopped`, and its next download was refused for want of a slot.

**Cause.** The peer id of the removal's late `stopped` is taken for the newer one.

**Fix.** Under the rule `PresenceApart`, [the listing has an order of its own](../presence.md). A request that echoes the reply to the last believed one is newer, whatever the counter makes of its peer id.

**Test.** `TestATransmissionThatIsAddedAgainLeavesWithItsStopped`.

**Cost.** None is known.
