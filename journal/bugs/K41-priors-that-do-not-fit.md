# Members past about 300,000 in one window were scored without their records

**Found by** reading.

**How it showed.** It was a stated limit, with no run on record.

**Cause.** A seal has room for 15 MiB of priors, and a missing one was neutral.

**Fix.** A missing prior holds what it could decide (F26), and each window leaves out different members, so a later one pays them.

**Cost.** Such a swarm is scored in every window until all are paid. No run of that size was made.

**Test.** `TestEachPriorFitsInSomeTurn` in `internal/core/pipeline`.
