# F90: a passkey that the site never saved stays in the tracker

**Found by.** The tester of the bridges.

**How it showed.** With the database away for over two minutes after a reset's call, the site's passkey was refused for good.

**Cause.** The tracker shows no passkeys, so a bridge trusts its memory of what it sent. It forgot a member only if a pass saw the call while that was recent.

**Fix.** Notes are kept for a day, and each pass forgets every member called about since the pass before it. A member whose passkey has become unusable is disabled, where its old passkey went on working.

**Test.** `TestAPasskeyThatWasNeverSavedIsUndoneThoughNoPassSawItsCall` and `TestUnusableRowsHoldUpNoOthers`.
