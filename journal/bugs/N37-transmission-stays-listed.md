# N37: Transmission stays listed

**Found by.** The tester of real clients.

**How it showed.** Transmission stayed listed after its `stopped`, and its next download was refused for want of a slot.

**Cause.** The peer id of the removal's late `stopped` is taken for the newer one.

**Fix.** None. It is open.

**Test.** `TestKnownBugATransmissionThatIsAddedAgainStaysListedAfterItsStopped`.
