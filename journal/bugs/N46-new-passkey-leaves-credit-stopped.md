# N46: a new passkey left the owner's credit stopped

**Found by** the tester of verdicts and credit, on real processes.

**How it showed.** After staff had reset a stolen passkey, the owner got 0 of 1,000 backed MiB.

**Cause.** Only a trial's result told the record of a new passkey, and this owner seeded nothing that allows a trial.

**Fix.** The round that copies referrals compares a stopped member's passkey with the directory's. A change is a step of its history, `new_passkey`, which begins the retest and pays what is owed.

**Test.** `TestANewPasskeyResumesCreditWithoutATrial`.

**Cost.** One read in each round for each member that awaits a passkey.
