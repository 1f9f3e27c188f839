# N91: a front-end node's refusals raised no alert

**Found by** the tester of outside services.

**How it showed.** It gave 100 of 100 announces a 503, and no alert became pending.

**Cause.** No rule named its metrics.

**Fix.** The alert `FrontEndRefusing`.

**Test.** `TestTheExampleAlertsNameRealMetrics`.

**Cost.** None.
