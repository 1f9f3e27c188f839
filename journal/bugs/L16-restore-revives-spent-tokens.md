# A restore revives spent tokens until the operator approves

**Found by** the second tester of clients and connectors.

**How it showed.** Of 150 Gazelle tokens that were spent since the backup, all were granted again, and the bridge asked for approval.

**Cause.** Every removal counted as a row that might be missing from a table that is being loaded.

**Fix.** A token whose row is there and says that it is spent ends without approval.

**Cost.** A pass that removes tokens reads those members' expired rows.

**Tests.** `TestTokensWhoseRowsAreSpentEndWithoutApproval`.
