# The idempotency key guarded only a write's first step

**Found by** the tester of the core under faults and the reviewer of the code. K63 is the same fault, found by reading.

**How it showed.** A rename was acknowledged and lost when its node was killed. A late attempt brought a cleared name back, set old opening balances and snatches again, repeated a pardon after 8,200 other decisions, or got another status or machine id than the first.

**Cause.** Only the first command knew the act's id. The node decided whether to send the others from what it had seen before, and checked a repeat against the present state as if it were new.

**Fix.** From level 3, all that a write does in the directory is one command, and its steps elsewhere carry a ticket. See [writes of several steps](../writes-of-several-steps.md). A repeat skips the checks that the first attempt passed. Below level 3 a retry completes a rename, unless a later one has come; a node that is paused between two steps is fenced only from level 3.

**Cost.** A decision takes two commands in the directory and not one. A member shard keeps 24 bytes for each imported balance for a week, up to 24 MB. A decision or a change to a node that a later one overtakes gets 409.

**Test.** `internal/api/steps_test.go` stops every writing route before each of its calls, and then retries, overtakes, resumes or kills it. `TestEveryWritingRouteIsRaced` keeps that list whole.
