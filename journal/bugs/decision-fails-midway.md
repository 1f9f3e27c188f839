# A decision on several members that failed midway did not say what it had done

**Found by** the third tester of the operator's tools, by reading.

**Cause.** The console showed only the error, although the members before it had been decided.

**Fix.** It names them, and the member at which it stopped.

**Test.** `TestADecisionThatFailsMidwaySaysWhatWasDone` in `internal/console`.
