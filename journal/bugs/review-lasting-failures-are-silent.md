# Lasting failures pass for "try again", and some workers have no guard

**Found by** the design review of 0.7.0, as its leads 3, 7 and 10, by reading.

**How it showed.** It was not shown on real processes. A state machine's own error reached its caller as plain unavailability, which workers logged only for debugging, so a route whose spilled batch was missing stopped for good with no cause anywhere. Deliveries, the tokens' step and calls side by side ran outside the guard against panics. Two rounds also called all shards in turn.

**Cause.** Each worker had its own way to start, to call shards and to report.

**Fix.** A machine's error that is not unavailability reaches its caller as `fsm.ErrFailed`, by a mark in the message that 0.7.0 shows as text. Every step runs through `upkeep.Steps`. That catches a panic, logs a failure at once and then once a minute, and puts any step that has failed for a minute into the status, a metric and an alert. `fsm.Together` and `panics.Group` are the one way to call shards side by side, and pass a panic on to the step.

**What is left.** A few goroutines that only wait for one query, in `api/reads.go`, `api/outbox_watch.go` and `api/witness_tasks.go`, still have no guard.

**Cost.** One lock for each step.

**Tests.** `TestTheStatusNamesAStepWhileItHasFailedForAMinute`, `TestDeliveriesGoOnAfterAPanic`, `TestAPanicSideBySideReachesTheCallersGuardOnceAllHaveEnded` and `TestRoundsOfAllShardsTakeAsLongWithManyAsWithFew`.
