# N622: a pause around the switch loses a run

**Found by** the tester of the clients, on real processes.

**How it showed.** A deaf client that follows no redirect stopped at level 4 and resumed at level 5. 2,120 MiB counted for 2,500.

**Cause.** An inherited series takes a request to be missing, so it believed neither the fall nor the resume.

**Fix.** [N28's rule](N28-backtest-loses-a-run.md) asks whether a start from zero has begun the leg, and not whether anything may be missing.

**Still open.** A resume that comes just before the switch leaves no trace at the earlier level, as in N269.

**Test.** `TestAResumeThatIgnoresItsRedirectJustAfterTheSwitchLosesNoRun`. The rest is `TestKnownBugADeafClientsFirstResumeJustBeforeTheSwitchLosesARun`.

**Cost.** None.
