# N65: the old operator's tokens open a restored cluster

**Found by.** The testers of backups and of changes to a running cluster.

**How it showed.** A backup was taken during a rotation. In a cluster that was restored from it with new credentials, both former tokens could download every passkey.

**Cause.** A rotation stores both tokens as credentials in the directory. The restore dropped only the record of which node had which token.

**Fix.** `ForgetNodes` also drops the operator's credentials. Front-end nodes' tokens had the same fault: they pin the old authority, so no honest front-end node could use one again, yet the new cluster still took them. They go too. Tokens of staff, sites and witnesses stay, since a restore replaces none of them.

**Test.** `TestARestoreDropsTheCredentialsThatItReplaces`.

**Cost.** None. The manual already had each front-end node added again.
