# N107. The status blamed the right clock

**Found by** the tester of the core.

**How it showed.** Node 1 was an hour behind, and node 3 died. The status then told the operator to set node 2's clock.

**Cause.** Of two clocks the earlier was taken for the truth.

**Fix.** The [holdover](N102-slow-clock-stops-logged-time.md) finds the wrong one. Since two restarted nodes have none, the status also asks to check both clocks whenever only two nodes run.

**Test.** `TestThePrintedStatusNamesEachFault` in `internal/api`.

**Cost.** None.
