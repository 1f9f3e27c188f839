# A backup in one file has half of what staff did while it downloaded

**Found by** a tester of this round.

**How it showed.** A correction, a ban and an opening balance were made two seconds into a download. The restored audit log had all three, and the ledger none. The ban then lifted itself.

**Cause.** The member shards are copied first and the directory last. That order protects only the outboxes.

**Fix.** From feature level 7 a member shard archives staff's commands for 30 days. The backup reads those after its copy, once it has the directory, and a restore applies the ones whose tickets that directory has issued. That covers decisions, corrections, orders of charges, opening balances and erasures of addresses.

Copying the directory first would put acts into the ledger that the log lacks, and repeating those would pay twice. Refusing staff's writes during a backup would hold up a ban for minutes.

**What is left.** A release, a repricing and a decision that rested on later verdicts cannot be made on the earlier state. `restore` names them. Addresses that were confirmed meanwhile are neither repeated nor named, and the manual says to repeat them. A file of a cluster at level 6 is as before.

**Cost.** A row of history for each such command.

**Tests.** `TestAFileHasTheActsThatItsDirectoryHas` in `backup`, and `TestKnownBugAFileLacksARepricingThatWasOrderedWhileItWasTaken` for what is left.
