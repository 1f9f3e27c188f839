# N240: an undone passkey reset let credit go on

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** Staff reset a stopped passkey and undid that. 1,000 MiB under the old passkey were then credited.

**Cause.** The fix of N46 noted a replacement, and only a later trial noted a return.

**Fix.** The same round now also looks at members with the referral `passkey_replaced`. A return is the step `old_passkey`, which stops credit again.

**Test.** `TestAStoppedPasskeyThatComesBackStopsCreditAgain`.

**Cost.** One read in each round for each such member. The backed bytes that the reset paid stay paid. If staff dismissed the case in between, the return still shows only at the next trial.
