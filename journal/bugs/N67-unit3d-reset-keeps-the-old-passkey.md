# N67: a reset on an older UNIT3D leaves the old passkey working

**Found by.** The tester of the connectors.

**How it showed.** The site deleted the user at the tracker, committed, and put the user with its new passkey. The old one worked until the next pass.

**Cause.** The bridge sent a known member's passkey only with `new_passkey`, since the site's jobs call with stale rows.

**Fix.** Any call about a user now also sends the committed row's passkey, if the tracker lacks it and no noted reset outranks the row. A call whose passkey differs from the row has the tables read again within seconds, in case its commit follows. Remembering the `DELETE` would have covered only that one order of calls, and only within one bridge.

**Cost.** One more read of the API for each such call.

**Test.** `TestAResetWithoutTheNewPasskeysFieldWithdrawsTheOldOne`.
