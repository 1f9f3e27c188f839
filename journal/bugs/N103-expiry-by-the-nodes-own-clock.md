# N103: a token's expiry went by the asked node's own clock

**Found by** the tester of the core, and again, as N128, by the tester of the operator's tools.

**How it showed.** On a node that was an hour behind, an expired admin's token made a new admin. On one that was two hours ahead, a valid token got 401.

**Cause.** The API compared the logs' stamps with the system clock.

**Fix.** The API, the console, the audit planner, the hand-over of hybrids and the metrics use the trusted clock, with which entries are stamped.

**Test.** No test sets one process's clock. So the API's clock has no default, and `TestAWithdrawnSecretOpensNothingAgain` fails if a node gives it none. The tester's script, which preloads a clock, shows the behaviour.

**Cost.** One more reading of the clock for each announce.
