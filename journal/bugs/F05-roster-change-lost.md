# A change to the roster was acknowledged and never made

**Found by** the tester of the core under faults, and for `add` and `remove` the tester who followed the leads.

**How it showed.** With two of the roster's voters down, `cluster drain` exited 0 and was in the audit log, and no node was draining.

**Cause.** The act was noted as done after the roster's call had failed with "unavailable". The command's own retry then found it in the directory, and answered 200.

**Fix.** At any level the act is noted only once the roster has made it. From level 3 the change carries a ticket, so that every attempt sends it and the roster takes it once. See [writes of several steps](../writes-of-several-steps.md).

**Cost.** One more command to the directory for each change.

**Test.** `TestAWriteFailsForAsLongAsItsGroupIsDown` and the three races of `internal/api/steps_test.go`.
