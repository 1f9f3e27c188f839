# F21: the reconciler undoes acknowledged calls

**Found by.** The tester of the bridges, and the reviewer of the design.

**How it showed.** After a restart of the bridge, 5 of 54 passkey resets and 5 of 54 disablings were undone for two to three minutes. The replaced passkeys worked again.

**Cause.** A pass read the recent calls once and then sent old rows for seconds. A call in between was overwritten, and its note then kept later passes from mending that.

**Fix.** A pass sends its rows in turns, and no call is noted during a turn. Each turn lays the fields of recent calls over its rows. See [calls and passes](../calls-and-passes.md). UNIT3D's jobs also call with users that they read long before, so a call's passkey now counts only for a new member or in a reset that is not already outdated. A call waits for at most one turn of 5,000 rows.

**Test.** `TestACallOutlastsAPassThatReadItsRowBefore` holds the pass's import in a proxy. `TestALateCallBringsNoReplacedPasskeyBack` covers the stale calls.
